package tidemark.pgclient.connection;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Postgres;

class TerminationTest {
  /** The process that asks is busy, and waits for nothing, like one that flushes its commit. */
  @ParameterizedTest
  @MethodSource("tidemark.testkit.Postgres#versions")
  void aProcessThatMayBeOnItsWayToWaitForAStandbyIsSpared(Path programs) throws Exception {
    try (Postgres server = Postgres.start(programs);
        Link link = Link.open(urlOf(server))) {
      link.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
      link.execute("SELECT pg_reload_conf()");
      while (link.one("SHOW synchronous_standby_names", row -> row.getString(1)).isEmpty()) {
        Thread.onSpinWait();
      }
      int own = link.one("SELECT pg_backend_pid()", row -> row.getInt(1));
      assertEquals(List.of(), link.list(Termination.sql(List.of(own), 0), row -> row.getInt(1)));
    }
  }

  private static PostgresUrl urlOf(Postgres server) {
    return PostgresUrl.parse(
        "postgresql://tidemark@127.0.0.1:%d/postgres".formatted(server.port()), _ -> null);
  }
}
