package tidemark.node;

import java.time.Duration;
import java.util.function.Consumer;
import tidemark.cache.rehearsal.RehearsalBackend;
import tidemark.frontend.postgres.Understudy;

/** Has the JVM load and compile what reads and bulk updates need, before a cache takes clients. */
final class Rehearsal {
  /** The first compiler has taken every method on the way long before this many. */
  private static final int READS = 20_000;

  private Rehearsal() {}

  /** A busy machine gets less of it, rather than a late start. */
  static void run(Duration limit, Consumer<byte[]> replies) {
    long startNanos = System.nanoTime();
    Understudy client = new Understudy(new RehearsalBackend(), RehearsalBackend.QUERIES);
    for (int read = 0; read < READS && System.nanoTime() - startNanos < limit.toNanos(); read++) {
      replies.accept(client.ask(read, RehearsalBackend.argumentOf(read)));
    }
  }
}
