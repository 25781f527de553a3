package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.sql.catalog.Index;

/** Home keeps no copy of a large table for an index that nobody reads. */
class UnreadIndexesTest extends MirrorTest {
  @Test
  void anIndexIsBuiltOnceItHasBeenRead() throws Exception {
    app.run(
        "CREATE TABLE t AS SELECT g id, g % 1000 a, g % 999 b FROM generate_series(1, 50001) g",
        "ALTER TABLE t ADD PRIMARY KEY (id); CREATE INDEX by_a ON t (a); CREATE INDEX by_b ON t (b)",
        "ANALYZE t",
        "SET enable_seqscan = off");
    read("SELECT count((SELECT a FROM t WHERE id = g)) FROM generate_series(1, 100000) g");
    read("SELECT count(*) FROM t WHERE a = 5");
    startHome();
    assertMirrored("SELECT * FROM t WHERE id = 1");
    int index = indexOf("t");
    assertEquals(List.of("t_pkey", "by_a"), indexes());
    app.run("UPDATE t SET b = 5 WHERE id < 10");
    read("SELECT count(*) FROM t WHERE b = 5");
    Wait.until("the index", () -> indexes().contains("by_b"));
    assertStillMirrored(index, "SELECT count(*), sum(id) FROM t WHERE b = 5");
  }

  private void read(String sql) throws Exception {
    app.run(sql, "SELECT pg_stat_force_next_flush()", "SELECT 1");
  }

  private List<String> indexes() {
    return home.catalog().requireTable("t").indexes().stream().map(Index::name).toList();
  }
}
