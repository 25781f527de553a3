package tidemark.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.Scanned;

/** Results that each read a few nights of one city's hotels, against a plain search of the log. */
class SuspectsTest {
  private static final int INDEX = 1;
  private static final int CITIES = 3;
  private static final int HOTELS_PER_CITY = 30;
  private static final int NIGHTS = 300;
  private static final long ROOMY = 1 << 22;

  private static final class Result {
    final List<Scanned> scanned;
    final ReadRanges ranges;
    int checkedChanges;

    Result(List<Scanned> scanned) {
      this.scanned = scanned;
      this.ranges = new ReadRanges(scanned);
    }
  }

  /** The smaller budgets forget changes, and have room for one watch or none. */
  @ParameterizedTest
  @ValueSource(longs = {ROOMY, 40_000, 2_000})
  void everyRangeWithAChangeIsASuspect(long budget) {
    Random random = new Random(budget);
    RecentChanges log = new RecentChanges(0, budget);
    List<Result> results = IntStream.range(0, 60).mapToObj(i -> search(i, random)).toList();
    List<byte[]> changes = new ArrayList<>();
    int suspected = 0;
    int stamped = 0;
    for (int step = 0; step < 3_000; step++) {
      for (int i = random.nextInt(random.nextInt(100) == 0 ? 200 : 4); i > 0; i--) {
        long hotel = random.nextInt(random.nextBoolean() ? 2 : CITIES * HOTELS_PER_CITY);
        changes.add(Keys.of(hotel, random.nextLong(NIGHTS)));
        log.append(
            new KeyChange(
                changes.size(), INDEX, changes.getLast(), -1, KeyChange.ABSENT, new byte[1]));
      }
      Result result = results.get(random.nextInt(1 + random.nextInt(results.size())));
      Set<Integer> suspects =
          IntStream.of(log.now().suspects(result.ranges, result.checkedChanges))
              .boxed()
              .collect(Collectors.toSet());
      List<byte[]> since = changes.subList(result.checkedChanges, changes.size());
      for (int i = 0; i < result.scanned.size(); i++) {
        KeyRange range = result.scanned.get(i).range();
        assertTrue(suspects.contains(i) || since.stream().noneMatch(range::contains));
        stamped +=
            log.now().mayHaveChanged(RecentChanges.group(range), result.checkedChanges) ? 1 : 0;
      }
      suspected += suspects.size();
      result.checkedChanges = changes.size();
    }
    assertTrue(budget < ROOMY || suspected < stamped / 2, suspected + " of " + stamped);
  }

  /** The last city's searches also read a range that spans hotels. */
  private static Result search(int number, Random random) {
    long night = random.nextLong(NIGHTS);
    List<Scanned> scanned = new ArrayList<>();
    for (long i = 0; i < HOTELS_PER_CITY; i++) {
      long hotel = number % CITIES + i * CITIES;
      scanned.add(
          new Scanned(1, new KeyRange(INDEX, Keys.of(hotel, night), Keys.of(hotel, night + 5))));
    }
    if (number % CITIES == CITIES - 1) {
      scanned.add(new Scanned(0, new KeyRange(INDEX, Keys.of(40L), Keys.of(43L))));
    }
    return new Result(scanned);
  }
}
