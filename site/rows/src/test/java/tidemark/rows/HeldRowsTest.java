package tidemark.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.log.BulkChange;
import tidemark.log.KeyChange;
import tidemark.log.RecentChanges;
import tidemark.log.RowChange;
import tidemark.origin.Slice;
import tidemark.sql.RowCursor;
import tidemark.sql.RowRewrite;

/**
 * Random slices, row changes, patches, summaries, repairs, bulk changes and evictions, against a
 * plain map with every past version. Rows are (key, number, padding).
 */
class HeldRowsTest {
  private static final int INDEX = 1;
  private static final int KEYS = 1_500;
  private static final int STEPS = 2_500;

  private final RecentChanges log = new RecentChanges(1, 1 << 22);
  private final HeldRows held = new HeldRows(log);
  private final List<TreeMap<byte[], byte[]>> versions = new ArrayList<>();
  private final List<KeyChange> withheld = new ArrayList<>();
  private TreeMap<byte[], byte[]> table = new TreeMap<>(Arrays::compareUnsigned);
  private Random random;
  private boolean textKeys;
  private boolean patches;

  static LongStream seeds() {
    return LongStream.range(0, 18);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCompleteScanEqualsTheTableAtItsTimestamp(long seed) {
    random = new Random(seed);
    textKeys = seed % 2 == 1;
    patches = seed >= 12;
    for (int i = 0; i < KEYS; i += 2) {
      table.put(key(i), row(i, 0));
    }
    versions.add(table);
    versions.add(table);
    int complete = 0;
    for (int step = 0; step < STEPS; step++) {
      int choice = random.nextInt(100);
      if (choice < 50) {
        changeRows();
      } else if (choice < 52) {
        changeInBulk();
      } else if (choice < 70) {
        installSlice();
      } else if (choice < 90 && !withheld.isEmpty()) {
        held.repair(withheld.removeFirst());
      } else if (choice == 99) {
        held.evict(0, 1, 5);
      }
      complete += checkScan() ? 1 : 0;
    }
    assertTrue(complete > STEPS / 3, "complete scans: " + complete);
    held.clear();
    assertEquals(0, held.bytes());
  }

  @Test
  void anIndexIsWholeExactlyWhileItHasNoGap() {
    random = new Random(1);
    versions.add(table);
    versions.add(table);
    int whole = 0;
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(20)) {
        case 0 -> held.evict(0, 1, 3);
        case 1 -> install(KeyRange.all(INDEX));
        case 2, 3 -> install(range(400));
        default -> changeRows();
      }
      HeldIndex index = held.index(INDEX);
      assertEquals(index.gaps(KeyRange.all(INDEX), 0).isEmpty(), index.isWhole());
      whole += index.isWhole() ? 1 : 0;
    }
    assertTrue(whole > STEPS / 20 && whole < STEPS * 19 / 20, "whole at " + whole);
  }

  @Test
  void rowsThatABulkChangeMakesFarLongerAreDropped() {
    random = new Random(1);
    for (int i = 0; i < KEYS; i++) {
      table.put(key(i), Rows.encode(new Object[] {(long) i, 0L, ""}));
    }
    versions.add(table);
    versions.add(table);
    beginCommit();
    log.appendAll(List.of(changeRow(0)));
    install(KeyRange.all(INDEX));
    long bytes = held.bytes();
    RowRewrite lengthening =
        new RowRewrite() {
          @Override
          public boolean selects(byte[] row, int offset, int length) {
            return true;
          }

          @Override
          public byte[] rewrite(byte[] row, int offset, int length) {
            Object[] values = Rows.decode(row, offset, length);
            values[2] = "x".repeat(3_900);
            return Rows.encode(values);
          }

          @Override
          public boolean maySelect(KeyRange range) {
            return true;
          }
        };
    beginCommit();
    log.append(
        new BulkChange(now(), -1, List.of(KeyRange.all(INDEX)), List.of(), null),
        () -> lengthening);
    table.keySet().forEach(held.index(INDEX)::pageAt);

    assertTrue(bytes > 0 && held.bytes() < 2 * bytes, held.bytes() + " bytes, from " + bytes);
  }

  private long now() {
    return versions.size() - 1L;
  }

  private byte[] key(int number) {
    return textKeys
        ? Keys.of("a-long-shared-prefix-%05d".formatted(number))
        : Keys.of((long) number / 30, (long) number % 30);
  }

  private byte[] row(long id, long number) {
    String padding = "x".repeat(random.nextInt(random.nextInt(50) == 0 ? 5_000 : 60));
    return Rows.encode(new Object[] {id, number, padding});
  }

  private KeyRange range(int maxKeys) {
    int low = random.nextInt(KEYS);
    return new KeyRange(INDEX, key(low), key(low + 1 + random.nextInt(maxKeys)));
  }

  private void beginCommit() {
    table = new TreeMap<>(table);
    versions.add(table);
  }

  /** Near each other, so that one may split or drop the page that was found for the next. */
  private void changeRows() {
    int first = random.nextInt(KEYS);
    List<KeyChange> changes = new ArrayList<>();
    for (int count = random.nextInt(20) == 0 ? 40 : 1; count > 0; count--) {
      beginCommit();
      changes.add(changeRow((first + random.nextInt(30)) % KEYS));
    }
    log.appendAll(changes);
    held.apply(changes);
  }

  private KeyChange changeRow(int id) {
    byte[] key = key(id);
    byte[] before = table.getOrDefault(key, KeyChange.ABSENT);
    boolean deletes = table.containsKey(key) && random.nextInt(4) == 0;
    byte[] after = deletes ? KeyChange.ABSENT : row(id, random.nextInt(1_000));
    if (patches && !deletes && table.containsKey(key) && random.nextInt(4) > 0) {
      return changeNumber(key, before);
    }
    table.compute(key, (_, _) -> deletes ? null : after);
    KeyChange change = new KeyChange(now(), INDEX, key, -1, before, after);
    if (random.nextInt(10) == 0) {
      withheld.add(change);
      change = new KeyChange(now(), INDEX, key, -1, summarize(before), summarize(after));
    }
    return change;
  }

  private KeyChange changeNumber(byte[] key, byte[] before) {
    Object[] values = Rows.decode(before);
    values[1] = random.nextLong(1_000);
    table.put(key, Rows.encode(values));
    List<RowChange.IndexKeys> keys = List.of(new RowChange.IndexKeys(INDEX, key, key));
    List<KeyChange> changes = new ArrayList<>();
    KeyChange.forEach(
        new RowChange(now(), 0, 2, keys, before, table.get(key)).trimmed(1), changes::add);
    return changes.getFirst();
  }

  private static byte[] summarize(byte[] row) {
    return KeyChange.isAbsent(row) ? row : KeyChange.UNKNOWN;
  }

  /** Deletes rows whose number is a multiple of 11, and adds 1,000 to the other odd ones. */
  private record Statement(KeyRange range, HeldRowsTest test) implements RowRewrite {
    @Override
    public boolean selects(byte[] row, int offset, int length) {
      Object[] values = Rows.decode(row, offset, length);
      return (Long) values[1] % 2 == 1 && range.contains(test.key(((Long) values[0]).intValue()));
    }

    @Override
    public byte[] rewrite(byte[] row, int offset, int length) {
      Object[] values = Rows.decode(row, offset, length);
      long number = (Long) values[1];
      values[1] = number + 1_000;
      return number % 11 == 0 ? null : Rows.encode(values);
    }

    @Override
    public boolean maySelect(KeyRange other) {
      return range.overlaps(other);
    }
  }

  private void changeInBulk() {
    beginCommit();
    Statement statement = new Statement(range(300), this);
    for (byte[] key : List.copyOf(table.keySet())) {
      table.compute(
          key,
          (_, row) ->
              statement.selects(row, 0, row.length) ? statement.rewrite(row, 0, row.length) : row);
    }
    log.append(
        new BulkChange(now(), -1, List.of(statement.range), List.of(), null),
        random.nextInt(3) == 0 ? null : () -> statement);
    // A mirror lists the few rows that its edits cannot tell of in the same commit.
    List<KeyChange> listed =
        random
            .ints(0, KEYS)
            .distinct()
            .limit(random.nextInt(30))
            .mapToObj(this::changeRow)
            .toList();
    log.appendAll(listed);
    held.apply(listed);
  }

  /** From a snapshot that may be well behind the log, or from a copy of what is held. */
  private void installSlice() {
    KeyRange range = range(400);
    if (random.nextInt(4) == 0) {
      List<Slice> copied = held.copy(List.of(range), 1 << 14, false);
      held.evict(0, 1, 50);
      copied.forEach(slice -> assertTrue(held.install(slice, HeldRows.UNPLANNED)));
      return;
    }
    install(range);
  }

  private void install(KeyRange range) {
    long ts = Math.max(1, now() - random.nextInt(60));
    ByteWriter entries = new ByteWriter();
    versions
        .get((int) ts)
        .subMap(range.low(), range.high())
        .forEach((key, row) -> entries.bytes(key).bytes(row));
    assertTrue(
        held.install(
            new Slice(range, ts, entries.toBytes()), ts % 2 == 0 ? 0 : HeldRows.UNPLANNED));
  }

  private boolean checkScan() {
    KeyRange range = range(random.nextBoolean() ? 80 : 6);
    boolean descending = random.nextBoolean();
    long ts = random.nextInt(4) == 0 ? Math.max(1, now() - random.nextInt(30)) : now();
    HeldSnapshot snapshot = held.snapshot(log.now(), ts, random::nextBoolean, _ -> true);
    if (random.nextBoolean()) {
      snapshot.prefetch(
          random.nextBoolean() ? List.of(range, range(80)) : List.of(range(80), range));
    }
    List<List<Object>> rows = new ArrayList<>();
    try (RowCursor cursor = snapshot.scan(range, descending)) {
      while (cursor.next()) {
        rows.add(Arrays.asList(Rows.decode(cursor.array(), cursor.offset(), cursor.length())));
      }
    } catch (SqlException stopped) {
      assertFalse(snapshot.isComplete());
    }
    if (snapshot.isComplete()) {
      List<List<Object>> ascending = descending ? rows.reversed() : rows;
      assertEquals(rowsAt(ts, range), ascending);
      assertEquals(rowsAt(snapshot.changedTs(), range), ascending);
    }
    return snapshot.isComplete();
  }

  private List<List<Object>> rowsAt(long ts, KeyRange range) {
    return versions.get((int) ts).subMap(range.low(), range.high()).values().stream()
        .map(row -> Arrays.asList(Rows.decode(row, 0, row.length)))
        .toList();
  }
}
