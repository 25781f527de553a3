package tidemark.postgres.admin;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tidemark.postgres.admin.Publisher.Step;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.Link;

/** Prepares a database for Tidemark, and undoes that. Each reports what it does as it goes. */
public final class Installation {
  private static final int PATIENT_TRIES = 60;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A running home has taken the same step first, or a migration has changed its table. */
  private static final Set<String> OVERTAKEN =
      Set.of("42710", "42704", "23505", "42P01", Publisher.JUST_CHANGED);

  private Installation() {}

  /**
   * Makes the publication. The slot is left to a running home, since one that nobody reads only
   * holds WAL. So is any table that is locked just now. One step can call for another, so it plans
   * until nothing new turns up.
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
          attempt(link, step, report);
        }
      }
    }
    VerifierFunction.make(link, report);
  }

  private static void attempt(Link link, Step step, Consumer<String> report) throws SQLException {
    try {
      Steps.take(link, step);
      report.accept("done: " + step.purpose());
    } catch (SQLException e) {
      if (Link.isLocked(e)) {
        report.accept("left for later, as the table is locked: " + step.purpose());
      } else if (!OVERTAKEN.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
    }
  }

  /** Gives whether nothing is left. */
  public static boolean remove(Link link, Consumer<String> report)
      throws SQLException, InterruptedException {
    Slot slot = Slot.of(link);
    Slot.State state = slot.state();
    // The server takes a moment to notice that a node has gone.
    for (int i = 0; i < PATIENT_TRIES && state != null && state.holder() != 0; i++) {
      Thread.sleep(PAUSE);
      state = slot.state();
    }
    if (state != null && state.holder() != 0) {
      throw new SQLException(
          "Tidemark is still following this database: stop its home nodes first");
    }
    if (state != null) {
      slot.drop();
      report.accept("done: drop the slot " + slot.name());
    }
    for (Step step : Publisher.removal(link, CatalogReader.read(link, TableFilter.ALL))) {
      insist(link, step);
      report.accept("done: " + step.purpose());
    }
    return VerifierFunction.drop(link, report);
  }

  private static void insist(Link link, Step step) throws SQLException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        Steps.take(link, step);
        return;
      } catch (SQLException e) {
        if (!Link.isLocked(e) || tries == PATIENT_TRIES) {
          throw new SQLException("could not " + step.purpose() + ": " + Link.describe(e), e);
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
