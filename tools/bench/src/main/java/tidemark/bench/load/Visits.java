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

  private final int users;
  private final RandomGenerator random;
  private Visit[] active = {};

  Visits(double readsPerSecond, int users, RandomGenerator random) {
    this.users = users;
    this.random = random;
    changeRate(readsPerSecond);
  }

  void changeRate(double readsPerSecond) {
    active = Arrays.copyOf(active, (int) Math.max(1, readsPerSecond));
  }

  Visit next() {
    int index = random.nextInt(active.length);
    if (active[index] == null || random.nextInt(MEAN_READS) == 0) {
      active[index] = new Visit(1 + random.nextInt(users));
    }
    return active[index];
  }
}
