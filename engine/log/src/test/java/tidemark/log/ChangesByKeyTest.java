package tidemark.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;

class ChangesByKeyTest {
  private static final int GROUPS = 20;

  private final List<KeyChange> all = new ArrayList<>();
  private final Random random = new Random(1);
  private final RecentChanges log = new RecentChanges(1, 400_000);
  private final ChangesByKey sorted = new ChangesByKey(log);

  private void write(int changes) {
    for (int i = 0; i < changes; i++) {
      byte[] key = Keys.of(random.nextLong(GROUPS), random.nextLong(50));
      byte[] row = Rows.encode(new Object[] {random.nextLong()});
      long ts = log.closedTs() + (i == 0 ? 1 : random.nextInt(2));
      all.add(new KeyChange(ts, 1 + random.nextInt(2), key, -1, row, row));
      log.append(all.getLast());
    }
  }

  private KeyRange anyRange() {
    long group = random.nextLong(GROUPS);
    return random.nextBoolean()
        ? KeyRange.prefix(1, Keys.of(group))
        : new KeyRange(1, Keys.of(group, 25L), Keys.of(group + 2, 25L));
  }

  private static List<String> text(List<KeyChange> changes) {
    return changes == null
        ? null
        : changes.stream()
            .map(one -> one.commitTs() + Arrays.toString(one.key()) + Arrays.toString(one.after()))
            .toList();
  }

  @Test
  void theIndexFindsWhatTheChainsHaveWhileTheLogGrowsShrinksAndForgets() {
    int forgotten = 0;
    for (int step = 0; step < 3_000; step++) {
      write(random.nextInt(random.nextInt(100) == 0 ? 6_000 : 50));
      if (random.nextInt(10) == 0) {
        sorted.trim();
      }
      if (random.nextInt(200) == 0) {
        log.borrow(random.nextInt(2) * 400_000L);
      }
      KeyRange range = anyRange();
      long ts = Math.max(1, log.closedTs() - random.nextInt(2_500));
      List<KeyChange> expected = log.now().changesAfter(range, ts);
      List<KeyChange> found = sorted.after(range, ts);
      forgotten += expected == null ? 1 : 0;
      if (expected != null || found != null) {
        assertEquals(text(written(range, ts)), text(found));
      }
    }
    assertTrue(forgotten > 100 && forgotten < 2_000, "forgotten: " + forgotten);
  }

  private List<KeyChange> written(KeyRange range, long afterTs) {
    return all.reversed().stream()
        .takeWhile(one -> one.commitTs() > afterTs)
        .filter(one -> one.indexId() == range.indexId() && range.contains(one.key()))
        .toList()
        .reversed();
  }

  @Test
  void aChangeIsMetOnceHoweverManyBlocksArrive() {
    write(2_000);
    for (int block = 0; block < 1_000; block++) {
      write(2);
      assertNotNull(sorted.after(anyRange(), log.closedTs() - 800));
    }
    assertTrue(sorted.steps() > 0 && sorted.steps() <= all.size(), "steps: " + sorted.steps());
  }
}
