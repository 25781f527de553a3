package tidemark.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.sql.ScanFilters;

class RowPatchTest {
  private static final String BODY = "x".repeat(100_000);

  private final Random random = new Random(1);

  private static byte[] row(Object... values) {
    return Rows.encode(values);
  }

  private static RowChange update(long columns, byte[] oldRow, byte[] newRow) {
    byte[] key = Keys.of(1L);
    List<RowChange.IndexKeys> keys = List.of(new RowChange.IndexKeys(1, key, key));
    return new RowChange(7, 63, columns, keys, oldRow, newRow).trimmed(1024);
  }

  private Object value() {
    return switch (random.nextInt(3)) {
      case 0 -> null;
      case 1 -> (long) random.nextInt(3);
      default -> "v".repeat(random.nextInt(2_000));
    };
  }

  @Test
  void anIntegerInAWideRowCrossesInAFewBytes() {
    Frame frame = Frame.of(1, 7, List.of(update(2, row(1L, 5L, BODY), row(1L, 6L, BODY))));
    assertTrue(frame.encoded().length < 50);
    RowChange read = (RowChange) frame.records().getFirst();
    assertEquals(63, read.partition());
    assertArrayEquals(row(1L, 6L, BODY), read.patch().apply(row(1L, 5L, BODY)));
    assertTrue(KeyChange.isUnknown(read.patch().apply(KeyChange.UNKNOWN)));
    assertTrue(KeyChange.isUnknown(read.patch().apply(KeyChange.ABSENT)));
    assertNull(update(2, row(1L, 5L, "short"), row(1L, 6L, "short")).patch());
  }

  @Test
  void eitherRowGivesTheOtherWhateverTheColumns() {
    int patches = 0;
    for (int i = 0; i < 2_000; i++) {
      Object[] before = new Object[random.nextInt(1, 80)];
      Arrays.setAll(before, _ -> value());
      Object[] after = new Object[before.length + random.nextInt(3)];
      Arrays.setAll(
          after, at -> at < before.length && random.nextInt(4) > 0 ? before[at] : value());
      RowPatch patch = update(-1, row(before), row(after)).patch();
      if (patch != null) {
        patches++;
        assertArrayEquals(row(after), patch.apply(row(before)));
        assertArrayEquals(row(before), patch.undo(row(after)));
      }
    }
    assertTrue(patches > 1_000);
  }

  /** Keeps the rows that have a value in a column, and also shows column 1. */
  private record Equals(int column, Object value) implements ScanFilters {
    @Override
    public long columns(int scan) {
      return 2 | 1L << column;
    }

    @Override
    public boolean mayKeep(int scan, byte[] row, int offset, int length) {
      return value.equals(Rows.decode(row, offset, length)[column]);
    }
  }

  @Test
  void aFilterIsTestedOnWhatCrossedAndMatchesOnWhatDidNot() {
    KeyChange[] change = new KeyChange[1];
    KeyChange.forEach(update(2, row(1L, 5L, BODY), row(1L, 6L, BODY)), one -> change[0] = one);
    assertTrue(change[0].affects(new Equals(1, 5L), 0));
    assertTrue(change[0].affects(new Equals(1, 6L), 0));
    assertFalse(change[0].affects(new Equals(1, 7L), 0));
    assertTrue(change[0].affects(new Equals(2, BODY), 0));
  }
}
