package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore that is sent through Tidemark leaves its name on a connection of the pool. */
class PassedRestoreTest {
  @Test
  void tablesArePublishedAgainAfterThatOfAnotherRole(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 2, 4, "CREATE TABLE item (id int PRIMARY KEY)")) {
      fronted.awaitLocal("SELECT id FROM item");
      try (Connection restore = Fronted.connect(fronted.port(Fronted.FAR), "shop", "tidemark", "");
          Statement sql = restore.createStatement()) {
        sql.execute("SET application_name = 'pg_restore'");
        // After a setting of a computed name, the pool keeps the connection for an hour.
        sql.execute("SELECT set_config('app.' || k, '', true) FROM lower('local') AS k");
        sql.execute("CREATE TABLE late (id int PRIMARY KEY); ALTER TABLE late OWNER TO app");
      }
      fronted.awaitLocal("SELECT id FROM late");
      assertEquals(
          "1",
          fronted.direct(
              "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pg_restore'"));

      try (Connection pinned = Fronted.connect(fronted.port(Fronted.FAR), "shop", "tidemark", "");
          Statement sql = pinned.createStatement()) {
        sql.execute("SET application_name = 'pg_restore'");
        sql.execute("DO $$ BEGIN EXECUTE chr(83) || 'ELECT 1'; END $$");
        sql.execute("CREATE TABLE later (id int PRIMARY KEY); ALTER TABLE later OWNER TO app");
        fronted.awaitLocal("SELECT id FROM later");
      }
    }
  }
}
