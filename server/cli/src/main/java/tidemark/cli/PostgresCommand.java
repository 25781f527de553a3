package tidemark.cli;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.cli.fit.Fit;
import tidemark.core.ServerRecord;
import tidemark.postgres.admin.Holdups;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.admin.StandbyRisk;
import tidemark.postgres.admin.StopNotice;
import tidemark.postgres.admin.VerifierFunction;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.connect.PrimaryRecord;

/** Checks a PostgreSQL database, prepares it for Tidemark, and undoes that. */
@Command(
    subcommands = VerifyCommand.class,
    synopsisSubcommandLabel = "COMMAND",
    description = {
      "Prepare a PostgreSQL database for Tidemark to run in front of it.",
      "URL is libpq's: postgresql://user@host:port/database?sslmode=require. The password may be in"
          + " it, in PGPASSWORD or in ~/.pgpass."
    })
public final class PostgresCommand {
  private static final String UNDEFINED_OBJECT = "42704";

  /** Set to 1, it accepts a server whose slots may keep any amount of WAL. */
  private static final String UNBOUNDED_SLOT = "TIDEMARK_UNBOUNDED_SLOT";

  static final class Target {
    @Parameters(
        paramLabel = "URL",
        arity = "0..1",
        description = "The database. Default: TIDEMARK_POSTGRES.")
    private @Nullable String text = System.getenv("TIDEMARK_POSTGRES");

    @Mixin private ClusterOption cluster = new ClusterOption();

    PostgresUrl url() {
      if (text == null) {
        throw new UserError("give the database's URL, as in postgresql://user@host:5432/database");
      }
      return PostgresUrl.parse(text).forCluster(cluster.name());
    }
  }

  @Command(
      description = {
        "Say what the server and the role lack, and which tables the sites will serve.",
        "Changes nothing. Exits with 0 only if `setup` would work."
      })
  int check(
      @Mixin Target target,
      @Mixin TableOptions tables,
      @Mixin RoutineOptions routines,
      @Mixin PatroniCheck patroni)
      throws SQLException {
    PostgresUrl url = target.url();
    try (Link link = connect(url)) {
      System.out.printf("%s is PostgreSQL %s%n", url, link.setting("server_version"));
      List<Lack> lacks = lacks(link, url, tables.filter());
      if (Requirements.isReadable(link, url)) {
        ClusterName.othersAt(link)
            .forEach(
                other -> System.out.println("note: another cluster has the publication " + other));
        Optional.ofNullable(new Holdups(link).lack()).ifPresent(lacks::add);
        CatalogReader reader = CatalogReader.withoutZones(link, tables.filter());
        ServerCatalog server = reader.read();
        List<TableVerdict> verdicts = TableVerdict.afterSetUp(server);
        verdicts.stream().map(PostgresCommand::describe).sorted().forEach(System.out::println);
        server
            .unstreamed()
            .forEach(
                each -> System.out.println(each.name() + ": passed through, as " + each.reason()));
        Requirements.restrictions(link, server, verdicts)
            .forEach(restriction -> System.out.println("note: " + restriction));
        reader.misfits().stream()
            .filter(misfit -> !misfit.isRefused())
            .forEach(
                it -> System.out.printf("warning: %s. To mend it, %s.%n", it.what(), it.advice()));
        Fit.describe(link, server, verdicts).forEach(StatusLines::line);
      }
      if (lacks.isEmpty()) {
        routines.describePinning(url).forEach(line -> System.out.println("note: " + line));
      }
      patroni.note(link, url.database()).ifPresent(note -> System.out.println("note: " + note));
      patroni.lack(link, url.database()).ifPresent(lacks::add);
      url.hosts().forEach(host -> noteIfUnseen(url, host));
      StandbyRisk.find(url)
          .forEach(risk -> System.out.printf("note: %s %s%n", risk.what(), risk.advice()));
      System.out.println(lacks.isEmpty() ? "Nothing is lacking." : describe(lacks));
      return lacks.isEmpty() ? 0 : 1;
    }
  }

  @Command(
      description = {
        "Make the publication through which Tidemark follows the tables. Safe to run again.",
        "A running home makes the replication slot, and keeps the publication up to date."
      })
  void setup(
      @Mixin Target target,
      @Mixin TableOptions tables,
      @Option(
              names = "--scram-verifiers",
              description =
                  "Let home's role read the SCRAM verifiers of all roles but superusers, so that"
                      + " caches can offer SCRAM. It needs a superuser's URL.")
          boolean showsVerifiers)
      throws SQLException {
    PostgresUrl url = target.url();
    try (Link link = connect(url)) {
      if (showsVerifiers && !link.setting("is_superuser").equals("on")) {
        throw new UserError("--scram-verifiers needs the URL of a superuser");
      }
      requireAll(link, url, tables.filter());
      String owner = Installation.setUpForHome(link, tables.filter(), System.out::println);
      if (showsVerifiers) {
        VerifierFunction.make(link, System.out::println);
      }
      System.out.printf("%s is set up for Tidemark%n", url);
      System.out.printf(
          "Home must connect as %s, which owns the publication. To use another role, run `postgres check` as that one.%n",
          owner);
    }
  }

  @Command(
      description = {
        "Have the cluster use this primary from now on, and take the URL's hosts as its servers.",
        "That is for a new host, a second home, a disk that has moved, a copy, or an earlier timeline."
            + " Writes that the primary lacks are lost, so stop any other first. A URL of one host that the"
            + " cluster already lists leaves the list as it is, unless you give --only."
      })
  void adopt(
      @Mixin Target target,
      @Option(
              names = "--only",
              description = "With a URL of one host, remove all others from the cluster's servers.")
          boolean isWholeList,
      @Option(
              names = "--id",
              paramLabel = "ID",
              description =
                  "The id of the cluster's record, for a database that lacks it. `tidemark status`"
                      + " names it when it is needed.")
          @Nullable String id)
      throws SQLException {
    PostgresUrl url = target.url();
    if (id != null && !id.matches(ServerRecord.ID)) {
      throw new UserError("--id must be 16 hexadecimal digits, as `tidemark status` gives them");
    }
    try (Link link = connect(url)) {
      if (link.one("SELECT pg_is_in_recovery()", row -> row.getBoolean(1))) {
        throw new UserError("%s is a standby: promote it first", url);
      }
      PrimaryRecord.adopt(link, url, isWholeList, id);
      Optional.ofNullable(PrimaryRecord.read(link))
          .ifPresent(
              seat -> {
                System.out.printf(
                    "%s is adopted. Home nodes that list it now use it as the primary%n",
                    seat.host());
                Optional.ofNullable(seat.record())
                    .ifPresent(
                        record ->
                            System.out.println(
                                "The cluster's servers are " + String.join(", ", record.hosts())));
              });
    } catch (SQLException e) {
      if (UNDEFINED_OBJECT.equals(e.getSQLState())) {
        throw new UserError("%s is not set up for Tidemark: run `postgres setup` first", url);
      }
      throw e;
    }
  }

  @Command(
      description = {
        "Announce a stop of PostgreSQL, so that statements wait for it and do not fail.",
        "They go on when a primary has started, or the time is up. The URL must have home's role."
      })
  void pause(
      @Mixin Target target,
      @Option(
              names = "--seconds",
              paramLabel = "N",
              defaultValue = "60",
              description = "The longest wait. Default: ${DEFAULT-VALUE}.")
          int seconds,
      @Option(
              names = "--upgrade",
              description = "Also have home drop its slot, which pg_upgrade would refuse.")
          boolean dropsSlot)
      throws SQLException, InterruptedException {
    if (seconds < 1 || seconds > StopNotice.LONGEST.toSeconds()) {
      throw new UserError("--seconds must be from 1 to %d", StopNotice.LONGEST.toSeconds());
    }
    announce(target.url(), Duration.ofSeconds(seconds), dropsSlot);
    System.out.printf(
        "Statements that need PostgreSQL wait for up to %d s. Stop it now.%n", seconds);
  }

  @Command(description = "End a pause, although PostgreSQL has not restarted.")
  void resume(@Mixin Target target) throws SQLException, InterruptedException {
    announce(target.url(), Duration.ZERO, /* dropsSlot= */ false);
    System.out.println("Statements go on.");
  }

  private static void announce(PostgresUrl url, Duration longest, boolean dropsSlot)
      throws SQLException, InterruptedException {
    connect(url).close();
    if (!new StopNotice(System.currentTimeMillis(), longest, dropsSlot).announce(url)) {
      System.out.println("note: one of this database's clusters has not answered");
    }
  }

  @Command(
      description =
          "Remove all that a cluster has made there, and no other needs. Stop its home nodes first.")
  int remove(@Mixin Target target) throws SQLException, InterruptedException {
    PostgresUrl url = target.url();
    try (Link link = connect(url)) {
      boolean isClean = Installation.remove(link, System.out::println);
      if (Installation.removeFromStandbys(url, System.out::println) && isClean) {
        List<String> others = ClusterName.othersAt(link);
        System.out.println(
            others.isEmpty()
                ? "Nothing of Tidemark's is left in " + url
                : "Only what other clusters need is left in %s. Their publications are %s"
                    .formatted(url, others));
        return 0;
      }
      return 1;
    } catch (Installation.Unfinished e) {
      Installation.removeFromStandbys(url, System.out::println);
      throw e;
    }
  }

  /** For a URL with which home will run. */
  public static void setUp(PostgresUrl url, TableFilter filter) throws SQLException {
    try (Link link = connect(url)) {
      requireAll(link, url, filter);
      Installation.setUp(link, filter, System.out::println);
      System.out.printf("%s is set up for Tidemark%n", url);
    }
  }

  private static void requireAll(Link link, PostgresUrl url, TableFilter filter)
      throws SQLException {
    List<Lack> lacks = lacks(link, url, filter);
    if (!lacks.isEmpty()) {
      throw new UserError("cannot run in front of %s yet.%n%s", url, describe(lacks));
    }
  }

  private static List<Lack> lacks(Link link, PostgresUrl url, TableFilter filter)
      throws SQLException {
    List<Lack> lacks = new ArrayList<>(Requirements.all(link, url, filter));
    Lack limit = Requirements.slotLimit(link).orElse(null);
    if (limit != null && "1".equals(System.getenv(UNBOUNDED_SLOT))) {
      System.out.println("note: " + limit);
    } else if (limit != null) {
      String choice = "%s. To accept that, set %s=1".formatted(limit.what(), UNBOUNDED_SLOT);
      lacks.add(new Lack(choice, limit.remedy()));
    }
    return lacks;
  }

  private static void noteIfUnseen(PostgresUrl url, PostgresUrl.Host host) {
    try {
      Link.openUnguarded(url, host).close();
    } catch (SQLException e) {
      System.out.printf(
          "note: cannot log in at %s, so home may not see it take over: %s%n",
          host, Link.describe(e));
    }
  }

  private static Link connect(PostgresUrl url) {
    if (url.hosts().size() > 1) {
      // One look at each host, or else a former primary might be taken.
      new HostWatch(url).close();
      List<PostgresUrl.Host> primaries = url.primaryChoice().primaries();
      if (primaries.size() > 1) {
        throw new UserError("%s are all primaries: give a URL with the right one", primaries);
      }
    }
    try {
      return Link.open(url);
    } catch (SQLException e) {
      throw new UserError("cannot connect to %s: %s", url, Link.describe(e));
    }
  }

  private static String describe(List<Lack> lacks) {
    return lacks.stream()
        .map(
            lack ->
                "lacking: %s%n  to mend it: %s"
                    .formatted(lack.what(), oneStatementALine(lack.remedy())))
        .collect(Collectors.joining(System.lineSeparator()));
  }

  /** PostgreSQL refuses ALTER SYSTEM in one message with another statement. */
  private static String oneStatementALine(String remedy) {
    return remedy.replace("; ", ";%n              ".formatted());
  }

  private static String describe(TableVerdict verdict) {
    return verdict.table().name()
        + switch (verdict) {
          case TableVerdict.PassedThrough passed -> ": passed through, as " + passed.reason();
          case Followable table
              when table.leaves().stream().anyMatch(Followable.Leaf::needsWholeRow) ->
              ": served in the sites, once `setup` has made the whole row its replica identity";
          case Followable _ -> ": served in the sites";
        };
  }
}
