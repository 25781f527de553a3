package tidemark.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The users now on the site. Each makes about one read a second, and 40 on average. */
final class Visits {
  private static final int MEAN_READS = 40;

  static final class Visit {
    final int user;
    long token;

    Visit(int user) {
      this.user = user;
    }
  }

  private final Visit[] active;
  private final int users;
  private final RandomGenerator random;

  Visits(double readsPerSecond, int users, RandomGenerator random) {
    this.users = users;
    this.random = random;
    this.active = new Visit[(int) Math.max(1, readsPerSecond)];
    Arrays.setAll(active, _ -> newVisit());
  }

  Visit next() {
    int index = random.nextInt(active.length);
    if (random.nextInt(MEAN_READS) == 0) {
      active[index] = newVisit();
    }
    return active[index];
  }

  private Visit newVisit() {
    return new Visit(1 + random.nextInt(users));
  }
}
