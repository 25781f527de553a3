package tidemark.store.intake;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.log.RecentChanges;
import tidemark.log.RowChange;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.footprint.TablePart;

/** What the log says of a seal, against every version that its rows went through. */
class PassingVersionsTest {
  private static final int WIDTH = 66;
  private static final int TENANT = 1;
  private static final int TENANTS = 30;
  private static final int[] WRITTEN = {TENANT, 2, 3, 63, 65};
  private static final Table TABLE =
      new Table(
          "wide",
          IntStream.range(0, WIDTH).mapToObj(PassingVersionsTest::column).toList(),
          List.of(
              new Index(1, "key", List.of(0), true, true),
              new Index(2, "by_tenant", List.of(TENANT, 2), false, false)),
          List.of());

  private record Step(Object[] before, Object[] after) {}

  private static Column column(int position) {
    return new Column(
        "c" + position,
        DeclaredType.of(SqlType.BIGINT),
        false,
        null,
        Column.Generation.NONE,
        0,
        null);
  }

  @Test
  void aPartIsUntouchedOnlyIfNoVersionDifferedInIt() {
    int spared = 0;
    for (int seed = 0; seed < 1_000; seed++) {
      RecentChanges log = new RecentChanges(0, 1 << 20);
      List<Step> steps = seal(new SplittableRandom(seed), seed % 20 == 0 ? 300 : 1 + seed % 9, log);
      for (long tenant = 0; tenant < TENANTS; tenant++) {
        for (int column : WRITTEN) {
          List<KeyRange> cover = List.of(KeyRange.prefix(2, Keys.of(tenant)));
          TablePart part = new TablePart(1, Table.bit(TENANT) | Table.bit(column), List.of(cover));
          if (log.now().isUntouchedSince(part, 0)) {
            spared++;
            for (Step step : steps) {
              assertEquals(
                  seen(step.before, tenant, column),
                  seen(step.after, tenant, column),
                  "seed " + seed);
            }
          }
        }
      }
    }
    assertTrue(
        spared > 1_000 * TENANTS * WRITTEN.length * 3 / 4, "parts that were spared: " + spared);
  }

  private static Object seen(Object[] row, long tenant, int column) {
    return row != null && row[TENANT].equals(tenant) ? row[column] : null;
  }

  private static List<Step> seal(SplittableRandom random, int writes, RecentChanges log) {
    int ids = 1 + writes / 3;
    Map<Long, Object[]> stored = new HashMap<>();
    for (long id = random.nextInt(2); id < ids; id++) {
      stored.put(id, newRow(id, random));
    }
    Map<Long, Object[]> rows = new HashMap<>(stored);
    List<Step> steps = new ArrayList<>();
    Delta delta = new Delta(TABLE);
    for (int i = 0; i < writes; i++) {
      long id = random.nextInt(ids);
      Object[] before = rows.get(id);
      Object[] after =
          before == null ? newRow(id, random) : random.nextInt(8) == 0 ? null : before.clone();
      if (after != null) {
        after[WRITTEN[random.nextInt(WRITTEN.length)]] = random.nextLong(2);
      }
      rows.put(id, after);
      steps.add(new Step(before, after));
      delta.put(new RowKey(Keys.of(id)), encoded(after));
    }
    for (long id = 0; id < ids; id++) {
      RowChange change =
          RowWrites.change(
              1, TABLE, new RowKey(Keys.of(id)), encoded(stored.get(id)), encoded(rows.get(id)));
      if (change != null) {
        log.append(change);
      }
    }
    log.append(delta.passing(1));
    return steps;
  }

  private static Object[] newRow(long id, SplittableRandom random) {
    return IntStream.range(0, WIDTH)
        .mapToObj(i -> i == 0 ? id : i == TENANT ? random.nextLong(TENANTS) : 0L)
        .toArray();
  }

  private static byte[] encoded(Object[] row) {
    return row == null ? null : Rows.encode(row);
  }
}
