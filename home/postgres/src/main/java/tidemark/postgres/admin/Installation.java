package tidemark.postgres.admin;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tidemark.postgres.admin.Publisher.Step;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.connect.PrimaryRecord;

/** Prepares a database for Tidemark, and undoes that. Each reports what it does as it goes. */
public final class Installation {
  private static final int PATIENT_TRIES = 60;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A running home has taken the same step first, or a migration has changed its table. */
  private static final Set<String> OVERTAKEN =
      Set.of("42710", "42704", "23505", "42P01", Publisher.JUST_CHANGED);

  private static final String POSSIBLE_HOMES =
      """
      SELECT rolname FROM pg_roles r
      WHERE current_setting('is_superuser')::bool AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = ?)
        AND rolcanlogin AND rolreplication AND NOT rolsuper
        AND has_database_privilege(r.oid, current_database(), 'CREATE')
        AND has_language_privilege(r.oid, 'plpgsql', 'USAGE')
        AND (SELECT bool_and(pg_has_role(r.oid, relowner, 'USAGE')) FROM pg_class c
          WHERE oid >= 16384 AND relkind = 'r' AND relpersistence = 'p' AND NOT EXISTS (
            SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e'))
      """;

  /** A removal has done all that it could, and its message lists the rest. */
  public static final class Unfinished extends SQLException {
    private static final long serialVersionUID = 1;

    private Unfinished(List<String> failures) {
      super(
          "some of Tidemark is left. Run this again when the causes are mended, or as a superuser.\n"
              + String.join("\n", failures));
    }
  }

  private Installation() {}

  /**
   * Makes the publication. The slot is left to a running home, since one that nobody reads only
   * holds WAL. So is any table that is locked just now, or refuses its step. One step can call for
   * another, so it plans until nothing new turns up.
   */
  public static void setUp(Link link, TableFilter filter, Consumer<String> report)
      throws SQLException {
    CatalogReader catalog = CatalogReader.withoutZones(link, filter);
    Set<Step> tried = new HashSet<>();
    for (int before = -1; tried.size() > before; ) {
      before = tried.size();
      ServerCatalog server = catalog.read();
      List<Step> steps = Publisher.steps(link, server, TableVerdict.afterSetUp(server), Set.of());
      for (List<Step> group : Steps.inGroups(steps.stream().filter(tried::add).toList())) {
        if (Steps.tryTogether(link, group)) {
          group.forEach(step -> report.accept("done: " + step.purpose()));
          continue;
        }
        for (Step step : group) {
          attempt(link, server, step, report);
        }
      }
    }
  }

  /**
   * Likewise, for somebody who may not be home's role, and gives the role that owns the
   * publication. A superuser makes a new one as the only other role that could be home's, if there
   * is just one.
   */
  public static String setUpForHome(Link link, TableFilter filter, Consumer<String> report)
      throws SQLException {
    List<String> roles =
        link.list(POSSIBLE_HOMES, row -> row.getString(1), link.cluster().publication());
    if (roles.size() == 1) {
      link.execute("SET ROLE " + Link.quote(roles.getFirst()));
      try {
        setUp(link, filter, report);
      } finally {
        link.execute("RESET ROLE");
      }
    } else {
      setUp(link, filter, report);
    }
    try {
      PrimaryRecord.reserve(link);
    } catch (SQLException e) {
      report.accept("could not name this host in the publication's comment: " + Link.describe(e));
    }
    return link.one(
        "SELECT pg_get_userbyid(pubowner) FROM pg_publication WHERE pubname = ?",
        row -> row.getString(1),
        link.cluster().publication());
  }

  private static void attempt(Link link, ServerCatalog server, Step step, Consumer<String> report)
      throws SQLException {
    try {
      Steps.take(link, step);
      report.accept("done: " + step.purpose());
    } catch (SQLException e) {
      if (Link.isLocked(e)) {
        report.accept("left for later, as the table is locked: " + step.purpose());
      } else if (!OVERTAKEN.contains(String.valueOf(e.getSQLState()))) {
        if (!step.isForOneTable() || link.jdbc().isClosed() || isOthersPublication(server)) {
          throw e;
        }
        report.accept("could not %s: %s".formatted(step.purpose(), Link.describe(e)));
      }
    }
  }

  private static boolean isOthersPublication(ServerCatalog server) {
    ServerCatalog.Publication publication = server.publication();
    return publication != null
        && !server.rights(server.database().self()).actsAs(publication.owner());
  }

  /**
   * Gives whether nothing is left but what other clusters may need, or else is {@link Unfinished}.
   */
  public static boolean remove(Link link, Consumer<String> report)
      throws SQLException, InterruptedException {
    Slot slot = Slot.of(link);
    Slot.State state = slot.state();
    // The server takes a moment to notice that a node has gone, and home to come back to it.
    for (int i = 0;
        i < PATIENT_TRIES && state != null && (state.holder() != 0 || hasJustStarted(link));
        i++) {
      Thread.sleep(PAUSE);
      state = slot.state();
    }
    if (state != null && state.holder() != 0) {
      throw new SQLException(
          "Tidemark is still following this database: stop its home nodes first");
    }
    List<String> failures = new ArrayList<>();
    Publisher.Taker taker =
        step -> {
          try {
            insist(link, step);
            report.accept("done: " + step.purpose());
            return true;
          } catch (SQLException e) {
            failures.add("could not %s: %s".formatted(step.purpose(), Link.describe(e)));
            return false;
          }
        };
    try {
      if (state != null) {
        slot.drop();
        report.accept("done: drop the slot " + slot.name());
      }
    } catch (SQLException e) {
      if (!"42501".equals(e.getSQLState())) {
        throw e;
      }
      failures.add("could not drop the slot %s: %s".formatted(slot.name(), Link.describe(e)));
    }
    Publisher.remove(link, CatalogReader.read(link, TableFilter.ALL), taker);
    boolean isClean = !ClusterName.othersAt(link).isEmpty() || VerifierFunction.drop(link, report);
    if (!failures.isEmpty()) {
      throw new Unfinished(failures);
    }
    return isClean;
  }

  private static boolean hasJustStarted(Link link) throws SQLException {
    return link.one("SELECT now() - pg_postmaster_start_time() < '10 s'", row -> row.getBoolean(1));
  }

  /** A primary that has become a standby keeps its slot. Gives whether none can be left. */
  public static boolean removeFromStandbys(PostgresUrl url, Consumer<String> report) {
    boolean isClean = true;
    for (PostgresUrl.Host host : url.hosts()) {
      try (Link link = Link.openUnguarded(url, host)) {
        Slot slot = Slot.of(link);
        if (slot.state() != null && !slot.isSynchronized()) {
          slot.drop();
          report.accept("done: drop the slot %s at %s".formatted(slot.name(), host));
        }
      } catch (SQLException e) {
        report.accept("a slot may be left at %s: %s".formatted(host, Link.describe(e)));
        isClean = false;
      }
    }
    return isClean;
  }

  private static void insist(Link link, Step step) throws SQLException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        Steps.take(link, step);
        return;
      } catch (SQLException e) {
        if (!Link.isLocked(e) || tries == PATIENT_TRIES) {
          throw e;
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
