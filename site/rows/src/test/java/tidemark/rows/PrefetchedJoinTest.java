package tidemark.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;
import tidemark.sql.Call;
import tidemark.sql.RowSource;
import tidemark.sql.Scanned;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;

/** Joins over indexes large enough to be prefetched, against tables that never are. */
class PrefetchedJoinTest {
  private static final MemoryTables TABLES = new MemoryTables();
  private static final String DIVIDING =
      "SELECT n.price FROM hotels h JOIN nights n ON n.hotel = 900 / (6 - h.id) WHERE h.id > 0 ORDER BY h.id";

  private final RecentChanges log = new RecentChanges(1, 1 << 16);
  private final HeldRows held = new HeldRows(log);

  @BeforeAll
  static void load() {
    TABLES.execute("CREATE TABLE hotels (id int PRIMARY KEY, city int, twin int)");
    TABLES.execute("CREATE INDEX ON hotels (city)");
    TABLES.execute(
        "CREATE TABLE nights (hotel int, night int, price int, note text, PRIMARY KEY (hotel, night))");
    TABLES.execute(
        "INSERT INTO hotels SELECT h, h % 3, nullif(h * 7 % 20, 0) * 60 FROM generate_series(1, 1000) h");
    TABLES.execute(
        """
        INSERT INTO nights SELECT h, n, (h * 7919 + n * 31) % 1000, $1
        FROM generate_series(1, 1000) h, generate_series(1, 12) n""",
        "x".repeat(100));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT h.id, sum(n.price) FROM hotels h JOIN nights n ON n.hotel = h.id WHERE h.city = 1 AND n.night BETWEEN 3 AND 6 GROUP BY h.id",
        "SELECT h.id, h.twin, n.price FROM hotels h LEFT JOIN nights n ON n.hotel = h.twin AND n.night = 2 WHERE h.city = 2",
        "SELECT h.id, n.night FROM hotels h JOIN nights n ON n.hotel = h.id WHERE h.id > 500 ORDER BY h.id LIMIT 30",
        "SELECT h.id, a.night, b.night FROM hotels h JOIN nights a ON a.hotel = h.id JOIN nights b ON b.hotel = a.price AND b.night = h.city + 1 WHERE h.city = 0",
        DIVIDING + " LIMIT 1"
      })
  void givesTheSameRowsAndRecordsTheSameRanges(String sql) {
    hold(KeyRange.all(index("nights", 0)));
    List<Scanned> expected = new ArrayList<>();
    List<Scanned> actual = new ArrayList<>();
    HeldSnapshot snapshot = snapshot(false);
    assertEquals(run(sql, TABLES, expected), run(sql, snapshot, actual));
    assertEquals(expected, actual);
    assertTrue(snapshot.isComplete());
  }

  @Test
  void anErrorInAKeyIsRaisedOnceTheJoinComesToItsRow() {
    hold(KeyRange.all(index("nights", 0)));
    SqlException error =
        assertThrows(SqlException.class, () -> run(DIVIDING, snapshot(false), new ArrayList<>()));
    assertEquals("22012", error.state());
  }

  @Test
  void rowsThatAreNotHeldMatterOnlyIfTheJoinComesToThem() {
    hold(new KeyRange(index("nights", 0), new byte[0], Keys.of(900L)));
    String sql =
        "SELECT n.price FROM hotels h JOIN nights n ON n.hotel = h.id WHERE h.id > 897 ORDER BY h.id LIMIT ";
    HeldSnapshot within = snapshot(true);
    assertEquals(TABLES.execute(sql + 24), run(sql + 24, within, new ArrayList<>()));
    assertTrue(within.isComplete());
    HeldSnapshot beyond = snapshot(true);
    run(sql + 25, beyond, new ArrayList<>());
    assertFalse(beyond.isComplete());
  }

  private HeldSnapshot snapshot(boolean wantsGaps) {
    return held.snapshot(log.now(), 1, () -> wantsGaps, _ -> true);
  }

  private void hold(KeyRange nights) {
    for (KeyRange range :
        List.of(nights, KeyRange.all(index("hotels", 0)), KeyRange.all(index("hotels", 1)))) {
      ByteWriter entries = new ByteWriter();
      TABLES.entries(range).forEach((key, row) -> entries.bytes(key).bytes(row));
      held.install(new Slice(range, 1, entries.toBytes()), HeldRows.UNPLANNED);
    }
    assertTrue(held.isLarge(nights.indexId()));
  }

  private static int index(String table, int position) {
    return TABLES.catalog().table(table).indexes().get(position).id();
  }

  private static List<List<Object>> run(String sql, RowSource source, List<Scanned> scanned) {
    Call call = TABLES.call(sql);
    return ((Query) TABLES.plan(call.shape())).execute(call, source, scanned).decode();
  }
}
