package tidemark.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.log.RowEdits.Difference;
import tidemark.sql.RowRewrite;
import tidemark.sql.catalog.Table;
import tidemark.sql.planner.MemoryTables;

class RowEditsTest {
  private static final Object[] VALUES = {
    null, 0L, 7L, -300L, Long.MAX_VALUE, Long.MIN_VALUE, "", "x".repeat(200)
  };

  private record Edit(byte[] key, byte[] before, byte[] after) {}

  private final Table table = table();

  private static Table table() {
    MemoryTables tables = new MemoryTables();
    tables.execute("CREATE TABLE t (a int, b int, c int, d int, e int, PRIMARY KEY (a, b))");
    return tables.catalog().requireTable("t");
  }

  @Test
  void givesEachRowWhatItBecameInAnyOrder() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      RowEdits.Builder builder = new RowEdits.Builder();
      TreeSet<byte[]> changed = new TreeSet<>(Arrays::compareUnsigned);
      List<Edit> all = new ArrayList<>();
      int spacing = 1 + random.nextInt(6);
      for (int i = 0; i < 500; i++) {
        Edit edit = edit(i, random, /* isChanged= */ i == 250 || random.nextInt(spacing) == 0);
        all.add(edit);
        if (!Arrays.equals(edit.before, edit.after)) {
          builder.add(edit.key, Difference.of(edit.before, edit.after));
          changed.add(edit.key);
        }
      }
      if (seed % 2 == 0) {
        Collections.shuffle(all, random);
      }
      RowRewrite rewrite = new RowEdits(table, RowEdits.pack(List.of(builder))).newRewrite();
      RowRewrite keyed = new RowEdits(table, RowEdits.pack(List.of(builder))).newRewrite();
      for (Edit edit : all) {
        assertEquals(
            changed.contains(edit.key), rewrite.selects(edit.before, 0, edit.before.length));
        byte[] entry = new ByteWriter().raw(edit.key).raw(edit.before).toBytes();
        int at = edit.key.length;
        boolean isSelected =
            keyed.selects(table.primaryKey().id(), entry, 0, at, at, edit.before.length);
        assertEquals(changed.contains(edit.key), isSelected);
        if (isSelected) {
          assertArrayEquals(edit.after, keyed.rewrite(entry, at, edit.before.length));
        }
        assertArrayEquals(edit.after, rewrite.rewrite(edit.before, 0, edit.before.length));
        byte[] high = all.get(random.nextInt(all.size())).key;
        if (random.nextInt(10) == 0 && Arrays.compareUnsigned(edit.key, high) < 0) {
          assertEquals(
              !changed.subSet(edit.key, high).isEmpty(),
              rewrite.maySelect(new KeyRange(table.primaryKey().id(), edit.key, high)));
        }
      }
    }
  }

  /** Rows that were stored before their table gained columns are short. */
  private static Edit edit(long number, Random random, boolean isChanged) {
    Object[] before = row(number, random, 3 + random.nextInt(3));
    Object[] after = isChanged ? row(number, random, 5) : before;
    return new Edit(
        Keys.of(before[0], before[1]),
        Rows.encode(before),
        isChanged && random.nextInt(9) == 0 ? null : Rows.encode(after));
  }

  private static Object[] row(long number, Random random, int columns) {
    Object[] values = new Object[columns];
    Arrays.setAll(values, _ -> VALUES[random.nextInt(number % 100 < 50 ? 2 : VALUES.length)]);
    values[0] = number / 40;
    values[1] = number % 40 * 50;
    return values;
  }

  @Test
  void raisingEveryPriceTakesUnderFourBytesARow() {
    RowEdits.Builder builder = new RowEdits.Builder();
    Random random = new Random(1);
    for (long i = 0; i < 10_000; i++) {
      long price = random.nextInt(100_000);
      builder.add(
          Keys.of(i / 100, i % 100),
          Difference.of(
              Rows.encode(new Object[] {i / 100, i % 100, price}),
              Rows.encode(new Object[] {i / 100, i % 100, price + 1})));
    }
    assertTrue(builder.size() < 40_000, builder.size() + " bytes");
  }

  @Test
  void whatCannotBeToldOrHasBeenForgottenIsRefused() {
    byte[] row = Rows.encode(new Object[] {1L, 1L, 1L});
    RowEdits.Builder builder = new RowEdits.Builder();
    assertNull(Difference.of(row, Rows.encode(new Object[] {1L, 1L})));
    builder.add(Keys.of(1L, 1L), Difference.of(row, null));
    RowEdits edits = new RowEdits(table, RowEdits.pack(List.of(builder)));
    edits.forget();
    assertTrue(edits.newRewrite().maySelect(KeyRange.prefix(table.primaryKey().id(), Keys.of(2L))));
    assertThrows(SqlException.class, () -> edits.newRewrite().selects(row, 0, row.length));
  }
}
