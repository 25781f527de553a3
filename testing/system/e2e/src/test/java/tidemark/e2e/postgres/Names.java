package tidemark.e2e.postgres;

import java.util.concurrent.atomic.AtomicInteger;

/** For a test that may run again on its class's server, as that of a known bug does. */
final class Names {
  private static final AtomicInteger MADE = new AtomicInteger();

  private Names() {}

  static String fresh(String stem) {
    return stem + "_" + MADE.incrementAndGet();
  }
}
