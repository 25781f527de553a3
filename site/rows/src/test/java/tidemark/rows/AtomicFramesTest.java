package tidemark.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jetbrains.lincheck.datastructures.Operation;
import org.jetbrains.lincheck.datastructures.StressOptions;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.log.KeyChange;
import tidemark.log.LogPoint;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;
import tidemark.sql.RowCursor;

/**
 * Lincheck runs scans beside one writer, on real threads, and requires the outcome of some order in
 * which each happened at once. A scan that saw half a frame, or half a row, has no such order.
 */
public class AtomicFramesTest {
  private static final int INDEX = 1;
  private static final long KEYS = 12;
  private static final KeyRange ALL = new KeyRange(INDEX, Keys.of(0L), Keys.of(KEYS));
  private static final String WRITER = "writer";

  private final RecentChanges log = new RecentChanges(1, 1 << 16);
  private final HeldRows held = new HeldRows(log);
  private final TreeMap<Long, byte[]> table = new TreeMap<>();
  private volatile LogPoint published = log.now();

  public AtomicFramesTest() {
    for (long key = 0; key < KEYS; key += 2) {
      table.put(key, row(1));
    }
    fetch(4);
  }

  /** The same operations on a plain map of letters. */
  public static final class Model {
    private final TreeMap<Long, Character> letters = new TreeMap<>();
    private char letter = 'b';

    public Model() {
      for (long key = 0; key < KEYS; key += 2) {
        letters.put(key, letter);
      }
    }

    public void overwriteAll() {
      letter++;
      letters.replaceAll((_, _) -> letter);
    }

    public void insertOrDeleteOddKeys() {
      letter++;
      for (long key = 1; key < KEYS; key += 4) {
        letters.compute(key, (_, present) -> present == null ? letter : null);
      }
    }

    public void evictAndFetchWithOtherBounds() {}

    public String scan(boolean descending) {
      StringBuilder seen = new StringBuilder();
      (descending ? letters.descendingMap() : letters)
          .values()
          .forEach(one -> seen.append(one).append(one));
      return seen.toString();
    }
  }

  @Test
  void scansSeeWholeFrames() {
    new StressOptions()
        .sequentialSpecification(Model.class)
        .threads(3)
        .actorsPerThread(4)
        .actorsBefore(1)
        .actorsAfter(1)
        .iterations(40)
        .invocationsPerIteration(400)
        .check(AtomicFramesTest.class);
  }

  /** Rows keep their length, so they are changed in place. */
  @Operation(nonParallelGroup = WRITER)
  public void overwriteAll() {
    long ts = log.closedTs() + 1;
    commit(List.copyOf(table.keySet()).stream().map(key -> change(ts, key, row(ts))).toList());
  }

  /** Each page is replaced. */
  @Operation(nonParallelGroup = WRITER)
  public void insertOrDeleteOddKeys() {
    long ts = log.closedTs() + 1;
    List<KeyChange> changes = new ArrayList<>();
    for (long key = 1; key < KEYS; key += 4) {
      changes.add(change(ts, key, table.containsKey(key) ? KeyChange.ABSENT : row(ts)));
    }
    commit(changes);
  }

  @Operation(nonParallelGroup = WRITER)
  public void evictAndFetchWithOtherBounds() {
    while (held.bytes() > 0) {
      held.evict(0, 1, 1);
    }
    fetch(log.closedTs() % 2 == 0 ? 3 : 6);
  }

  /** Tries again when rows are missing, as a node would. */
  @Operation
  public String scan(boolean descending) {
    while (true) {
      LogPoint point = published;
      HeldSnapshot snapshot = held.snapshot(point, point.closedTs(), () -> false, _ -> true);
      StringBuilder seen = new StringBuilder();
      try (RowCursor rows = snapshot.scan(ALL, descending)) {
        while (rows.next()) {
          String text = (String) Rows.decode(rows.array(), rows.offset(), rows.length())[0];
          seen.append(text.charAt(0)).append(text.charAt(text.length() - 1));
        }
        return seen.toString();
      } catch (SqlException _) {
        Thread.onSpinWait();
      }
    }
  }

  private KeyChange change(long ts, long key, byte[] after) {
    byte[] before = KeyChange.isAbsent(after) ? table.remove(key) : table.put(key, after);
    return new KeyChange(
        ts, INDEX, Keys.of(key), -1, before == null ? KeyChange.ABSENT : before, after);
  }

  private void commit(List<KeyChange> changes) {
    log.appendAll(changes);
    held.apply(changes);
    published = log.now();
  }

  private void fetch(long keysPerPage) {
    for (long low = 0; low < KEYS; low += keysPerPage) {
      ByteWriter entries = new ByteWriter();
      table
          .subMap(low, low + keysPerPage)
          .forEach((key, row) -> entries.bytes(Keys.of(key)).bytes(row));
      KeyRange range = new KeyRange(INDEX, Keys.of(low), Keys.of(low + keysPerPage));
      held.install(new Slice(range, log.closedTs(), entries.toBytes()), HeldRows.UNPLANNED);
    }
  }

  private static byte[] row(long ts) {
    return Rows.encode(new Object[] {String.valueOf((char) ('a' + ts)).repeat(200)});
  }
}
