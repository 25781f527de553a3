package tidemark.forward.home;

import java.util.function.LongConsumer;

/** Where a response's tokens come from. */
public interface TokenSource {
  /**
   * Gives a token that covers every commit so far, and hurries the log up to it to a site. It may
   * answer on any thread, and does not answer if it can have none.
   */
  void take(String site, LongConsumer then);
}
