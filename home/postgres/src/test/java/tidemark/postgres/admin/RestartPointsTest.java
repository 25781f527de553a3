package tidemark.postgres.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Postgres;

class RestartPointsTest {

  /** The plain role has to make a slot, and a superuser need not from version 16 on. */
  @ParameterizedTest
  @ValueSource(strings = {"plain", "tidemark"})
  void aBusyServerLeavesLittleToDecodeAgain(String role) throws Exception {
    for (Path version : Postgres.versions()) {
      try (Postgres server = Postgres.startLogical(version);
          Link admin = open(server, "tidemark")) {
        admin.execute("CREATE ROLE plain LOGIN REPLICATION PASSWORD 'secret'");
        Slot slot = Slot.of(admin);
        admin.execute(
            "SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(slot.name()));
        RestartPoints points = new RestartPoints();
        try (Link home = open(server, role)) {
          for (int bytes : List.of(20 << 20, 1, 1, 1)) {
            admin.execute(
                "SELECT pg_logical_emit_message(true, 'x', repeat('x', %d))".formatted(bytes));
            admin.execute(
                "SELECT pg_replication_slot_advance('%s', pg_current_wal_lsn())"
                    .formatted(slot.name()));
            points.maybeLog(home, slot.usage());
          }
          assertTrue(slot.usage().retainedBytes() < 1 << 20, slot.usage().toString());
          assertEquals(1, admin.list("SELECT 1 FROM pg_replication_slots", _ -> true).size());
        }
      }
    }
  }

  private static Link open(Postgres server, String role) throws SQLException {
    Link link =
        Link.open(
            PostgresUrl.parse(
                "postgresql://%s:secret@127.0.0.1:%d/postgres".formatted(role, server.port())));
    link.execute("SET synchronous_commit = on");
    return link;
  }
}
