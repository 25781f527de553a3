package tidemark.node;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidemark.cache.rehearsal.RehearsalBackend;
import tidemark.frontend.postgres.WarmUpClient;

/**
 * Has the JVM load and compile what reads, migrations and bulk updates need, before a cache takes
 * clients.
 */
final class Rehearsal {
  /** The first compiler has taken every method on the way long before this many. */
  private static final int READS = 20_000;

  private static final int READS_PER_CONNECTION = 200;

  private Rehearsal() {}

  /** A busy machine gets less of it, rather than a late start. */
  static void run(Duration limit, Consumer<byte[]> replies) {
    long startNanos = System.nanoTime();
    // A node learns only from home which kind of database it has.
    RehearsalBackend mirror = new RehearsalBackend(WarmUpClient.ROLE);
    List<WarmUpClient> clients =
        Stream.of(mirror, new RehearsalBackend(null))
            .map(backend -> new WarmUpClient(backend, RehearsalBackend.QUERIES))
            .toList();
    for (int read = 0; read < READS && System.nanoTime() - startNanos < limit.toNanos(); read++) {
      WarmUpClient client = clients.get(read / READS_PER_CONNECTION % clients.size());
      replies.accept(client.ask(read, RehearsalBackend.argumentOf(read)));
      if (read % READS_PER_CONNECTION == READS_PER_CONNECTION / 2) {
        mirror.migrate();
      } else if (read % READS_PER_CONNECTION == READS_PER_CONNECTION - 1) {
        client.reconnect(RehearsalBackend.WRITE);
      }
    }
  }
}
