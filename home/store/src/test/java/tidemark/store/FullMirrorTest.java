package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.CopiedRows;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;
import tidemark.testkit.KnownBug;

class FullMirrorTest {
  @Test
  @KnownBug(failsWith = "but was: <stored>")
  void aMirrorLeavesItselfTheRoomToStartAgain(@TempDir Path builtIn, @TempDir Path root)
      throws IOException {
    Delta rows = new Delta(tableIn(builtIn));
    rows.put(new RowKey(new byte[] {1}), new byte[] {0});
    IdleUpstream upstream = new IdleUpstream();
    try (DiskCluster cluster = new DiskCluster(root, 1)) {
      cluster.upstreams.put("db-1", upstream);
      cluster.usableBytes = _ -> 1 << 20;
      cluster.startAll();
      assertEquals("53000", DiskCluster.eventually(() -> offer(upstream.intake, rows)));
    }
  }

  /** Null while the replica does not lead. */
  private static @Nullable String offer(@Nullable Intake intake, Delta rows) {
    if (intake == null) {
      return null;
    }
    try {
      intake.copy(new CopiedRows(rows));
      return "stored";
    } catch (SqlException e) {
      return e.is(Database.UNAVAILABLE) ? null : e.state();
    }
  }

  private static Table tableIn(Path root) throws IOException {
    try (DiskCluster cluster = new DiskCluster(root, 1)) {
      cluster.startAll();
      cluster.run("CREATE TABLE t (id int PRIMARY KEY)");
      return cluster.<Table>ask(
          "db-1",
          (database, reply) -> reply.succeed(database.catalog().tables().iterator().next()));
    }
  }
}
