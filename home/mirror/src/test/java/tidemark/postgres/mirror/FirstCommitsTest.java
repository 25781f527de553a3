package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.log.BulkChange;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.sql.catalog.Origin;

/** A seal merges commits, yet a site must tell one that a read missed from one that came later. */
class FirstCommitsTest extends MirrorTest {
  /** The tokens from just before and just after a commit. */
  private record Span(long afterTs, long throughTs) {
    void assertHolds(long ts) {
      assertTrue(ts > afterTs && ts <= throughTs, () -> ts + " is outside " + this);
    }
  }

  private Origin origin;
  private long readTs;

  /** The next leader finds all that a test commits in one backlog. */
  @BeforeEach
  void serveAndStop() throws Exception {
    serveSmallTable();
    origin = home.catalog().origin();
    readTs = home.prove();
    home.stop("db-1");
  }

  @Test
  void eachRowNamesTheEndOfTheFirstCommitThatChangedIt() throws Exception {
    Span first = commit("UPDATE t SET n = 11 WHERE id = 1");
    Span second = commit("UPDATE t SET n = n + 1 WHERE id IN (1, 2)");
    Span third = commit("DELETE FROM t WHERE id IN (2, 3)");
    Span fourth = commit("INSERT INTO t VALUES (4, 40)");

    List<RowChange> changes = restartAndRead(RowChange.class);
    assertEquals(4, changes.size());
    List<Span> expected = List.of(first, second, third, fourth);
    for (int i = 0; i < changes.size(); i++) {
      expected.get(i).assertHolds(changes.get(i).firstTs());
    }
  }

  @Test
  void aBulkChangeNamesTheEndOfItsCommit() throws Exception {
    Span bulk = commit("INSERT INTO t SELECT g, g FROM generate_series(4, 200000) g");

    bulk.assertHolds(restartAndRead(BulkChange.class).getFirst().firstTs());
  }

  private Span commit(String sql) throws SQLException {
    long afterTs = origin.token(app.position());
    app.run(sql);
    return new Span(afterTs, origin.token(app.position()));
  }

  private <T extends LogRecord> List<T> restartAndRead(Class<T> kind) throws Exception {
    home.start("db-1");
    assertMirrored("SELECT count(*), sum(n) FROM t");
    List<LogRecord> records = new ArrayList<>();
    for (long endTs = home.prove(); readTs < endTs; ) {
      Frame frame = home.ask((database, reply) -> database.readLog(readTs, 8 << 20, reply));
      records.addAll(frame.records());
      readTs = frame.closedTs();
    }
    return records.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
