package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.builtin.database.Sql.step;
import static tidemark.builtin.database.Sql.whole;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.origin.Write;

class RowLimitTest {
  @TempDir Path root;

  @Test
  void rowsUpToTheLimitAreStoredAndAllLargerOnesGetOneError() throws IOException {
    try (DiskCluster cluster = new DiskCluster(root, 1)) {
      cluster.startAll();
      cluster.run("CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE, a text, b text)");
      String large = "x".repeat(Rows.MAX_BYTES - 32);
      cluster.run("INSERT INTO t VALUES (1, 1, $1), (2, 2, $1), (3, 3, $1)", large);
      long label = cluster.run("UPDATE t SET n = -n, a = upper(a)");
      for (Write.Step tooLarge :
          List.of(
              step("INSERT INTO t VALUES (4, 4, $1)", large + "x".repeat(32)),
              step("INSERT INTO t VALUES (4, 4, $1, $1 || $1)", large),
              step("UPDATE t SET b = a"))) {
        SqlException error = cluster.write(whole(tooLarge)).error();
        assertEquals("54000: row is larger than 8 MB", error.state() + ": " + error.getMessage());
      }
      assertEquals(
          "3," + large.length(),
          cluster.select("db-1", label, "SELECT count(*), min(length(a)) FROM t WHERE n < 0"));
    }
  }
}
