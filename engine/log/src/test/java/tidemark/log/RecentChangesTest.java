package tidemark.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.log.RowChange.IndexKeys;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;

/** Rows here are (hotel, night, price), keyed by the first two. */
class RecentChangesTest {
  private static final int INDEX = 1;
  private static final long PRICE = 1 << 2;
  private static final long ROOMY = 1 << 22;

  /** Uses some columns, and keeps the rows whose price is below a limit. */
  private record Filter(long used, long priceBelow) implements ScanFilters {
    @Override
    public long columns(int scan) {
      return used;
    }

    @Override
    public boolean mayKeep(int scan, byte[] row, int offset, int length) {
      return (Long) Rows.decode(row, offset, length)[2] < priceBelow;
    }
  }

  private static final Filter ANY_PRICE = new Filter(PRICE, Long.MAX_VALUE);

  private static RowChange change(long ts, long hotel, long night, Long before, Long after) {
    byte[] key = Keys.of(hotel, night);
    return new RowChange(
        ts,
        Keys.partition(key),
        before == null || after == null ? -1 : PRICE,
        List.of(new IndexKeys(INDEX, before == null ? null : key, after == null ? null : key)),
        before == null ? null : Rows.encode(new Object[] {hotel, night, before}),
        after == null ? null : Rows.encode(new Object[] {hotel, night, after}));
  }

  private static List<Scanned> nights(long hotel, long from, long to) {
    return List.of(new Scanned(0, new KeyRange(INDEX, Keys.of(hotel, from), Keys.of(hotel, to))));
  }

  @Test
  void aKeptChangeStillNamesItsFirstCommit() {
    RecentChanges log = new RecentChanges(100, ROOMY);
    log.append(change(101, 7, 1, 80L, 90L).withFirstTs(150));
    log.close(200);

    assertEquals(150, log.now().changesAfter(KeyRange.all(INDEX), 100).getFirst().firstTs());
  }

  @Test
  void aPriceChangeLeavesOtherHotelsNightsColumnsAndFiltersAlone() {
    RecentChanges log = new RecentChanges(100, ROOMY);
    log.append(change(110, 7, 3, 50L, 60L));
    log.close(120);
    assertEquals(109, log.now().unchangedThrough(nights(7, 1, 5), ANY_PRICE, 100));
    assertEquals(120, log.now().unchangedThrough(nights(7, 1, 5), ANY_PRICE, 110));
    assertEquals(120, log.now().unchangedThrough(nights(8, 1, 5), ANY_PRICE, 100));
    assertEquals(120, log.now().unchangedThrough(nights(7, 4, 9), ANY_PRICE, 100));
    assertEquals(
        120, log.now().unchangedThrough(nights(7, 1, 5), new Filter(3, Long.MAX_VALUE), 100));
    assertEquals(120, log.now().unchangedThrough(nights(7, 1, 5), new Filter(PRICE, 50), 100));
    assertEquals(109, log.now().unchangedThrough(nights(7, 1, 5), new Filter(PRICE, 55), 100));
  }

  @Test
  void anInsertMatchesAScanThatUsesNoColumn() {
    RecentChanges log = new RecentChanges(100, ROOMY);
    log.append(change(110, 7, 3, null, 60L));
    assertEquals(
        109, log.now().unchangedThrough(nights(7, 1, 5), new Filter(0, Long.MAX_VALUE), 100));
  }

  @Test
  void aSummaryMatchesWhateverTheFilterButOnlyInItsRange() {
    RecentChanges log = new RecentChanges(100, ROOMY);
    log.append(change(110, 7, 3, 50L, 60L).summary());
    assertEquals(109, log.now().unchangedThrough(nights(7, 1, 5), new Filter(PRICE, 0), 100));
    assertEquals(110, log.now().unchangedThrough(nights(7, 4, 9), ANY_PRICE, 100));
    assertNull(log.now().rowsAsOf(nights(7, 1, 5).getFirst().range(), 100));
  }

  @Test
  void aBulkChangeMatchesByRangeAndColumn() {
    RecentChanges log = new RecentChanges(100, ROOMY);
    KeyRange hotels = new KeyRange(INDEX, Keys.of(5L), Keys.of(9L));
    log.append(new BulkChange(110, PRICE, List.of(hotels), List.of(), null));
    assertEquals(109, log.now().unchangedThrough(nights(7, 1, 5), new Filter(PRICE, 0), 100));
    assertEquals(110, log.now().unchangedThrough(nights(9, 1, 5), ANY_PRICE, 100));
    assertEquals(
        110, log.now().unchangedThrough(nights(7, 1, 5), new Filter(3, Long.MAX_VALUE), 100));
    log.append(new BulkChange(120, -1, List.of(hotels), List.of(), null));
    assertEquals(
        119, log.now().unchangedThrough(nights(7, 1, 5), new Filter(0, Long.MAX_VALUE), 110));
  }

  @Test
  void nothingIsProvedAcrossTheStartOrASchemaChange() {
    RecentChanges log = new RecentChanges(100, ROOMY);
    log.close(120);
    assertEquals(99, log.now().unchangedThrough(nights(7, 1, 5), ANY_PRICE, 99));
    log.append(new SchemaChange(130, new byte[0]));
    log.close(140);
    assertEquals(125, log.now().unchangedThrough(nights(7, 1, 5), ANY_PRICE, 125));
    assertEquals(140, log.now().unchangedThrough(nights(7, 1, 5), ANY_PRICE, 130));
  }

  /** With room it agrees with a plain search of the log; without, it may only prove less. */
  @ParameterizedTest
  @ValueSource(longs = {ROOMY, 8_000})
  void neverProvesMoreThanAPlainSearch(long budget) {
    Random random = new Random(budget);
    RecentChanges log = new RecentChanges(1, budget);
    List<RowChange> all = new ArrayList<>();
    int gaveUp = 0;
    for (long ts = 2; ts < 3_000; ts++) {
      all.add(
          change(
              ts,
              random.nextInt(40),
              random.nextInt(10),
              random.nextLong(100),
              random.nextLong(100)));
      log.append(all.getLast());
      long hotel = random.nextInt(40);
      KeyRange range =
          new KeyRange(
              INDEX,
              Keys.of(hotel, random.nextLong(5)),
              Keys.of(hotel + (random.nextBoolean() ? 0 : 3), 5 + random.nextLong(5)));
      Filter filter = new Filter(PRICE, random.nextLong(100));
      long afterTs = Math.max(1, ts - random.nextInt(400));
      long expected =
          all.stream()
              .filter(c -> c.commitTs() > afterTs && range.contains(c.keys().getFirst().newKey()))
              .filter(c -> keeps(filter, c.oldRow()) || keeps(filter, c.newRow()))
              .mapToLong(c -> c.commitTs() - 1)
              .findFirst()
              .orElse(ts);
      long through = log.now().unchangedThrough(List.of(new Scanned(0, range)), filter, afterTs);
      if (through != expected) {
        assertEquals(afterTs, through);
        gaveUp++;
      }
    }
    assertEquals(budget == ROOMY, gaveUp == 0);
  }

  private static boolean keeps(Filter filter, byte[] row) {
    return filter.mayKeep(0, row, 0, row.length);
  }

  @Test
  void framesSurviveEncodingJoiningAndWithholding() {
    RowChange first = change(110, 7, 3, 50L, 60L);
    RowChange second = change(130, 8, 3, null, 70L);
    assertNotEquals(first.partition(), second.partition());
    Frame whole =
        Frame.join(
            List.of(Frame.of(100, 120, List.of(first)), Frame.of(120, 140, List.of(second))));
    ByteWriter out = new ByteWriter();
    whole.withholding(1L << first.partition()).writeTo(out);
    List<LogRecord> received = Frame.readFrom(new ByteReader(out.toBytes())).records();
    assertTrue(((RowChange) received.getFirst()).isSummary());
    assertArrayEquals(second.newRow(), ((RowChange) received.getLast()).newRow());
    assertEquals(
        List.of(110L),
        whole.only(1L << first.partition()).records().stream().map(LogRecord::commitTs).toList());
    assertEquals(
        List.of(130L), whole.after(110).records().stream().map(LogRecord::commitTs).toList());
    assertThrows(IllegalArgumentException.class, () -> Frame.join(List.of(whole, whole)));
  }
}
