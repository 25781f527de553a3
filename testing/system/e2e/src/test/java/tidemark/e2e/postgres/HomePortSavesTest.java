package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A home node's own SQL port has no log by which to judge a read. */
class HomePortSavesTest {
  private static final String SCHEMA =
      "CREATE TABLE wallet (id int PRIMARY KEY, balance int); INSERT INTO wallet VALUES (1, 0)";
  private static final String READ = "SELECT balance FROM wallet WHERE id = 1";

  @Test
  void aSaveThereNeitherFailsNorUndoesADeposit(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 1, 4, SCHEMA)) {
      fronted.awaitCached(READ);
      try (Connection home = Fronted.connect(fronted.port("db-1"), "shop", "app", "secret");
          Statement statement = home.createStatement()) {
        for (int turn = 0; turn < 20; turn++) {
          fronted.direct("UPDATE wallet SET balance = balance + 100");
          try (ResultSet row = statement.executeQuery(READ)) {
            row.next();
            statement.execute(
                "UPDATE wallet SET balance = %s WHERE id = 1".formatted(row.getInt(1) + 1));
          }
        }
      }
      assertEquals("2020", fronted.direct(READ));
    }
  }
}
