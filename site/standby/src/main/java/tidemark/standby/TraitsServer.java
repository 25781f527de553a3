package tidemark.standby;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.wire.Note;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * A home node's part: it reads the primary's {@link ServerTraits} for the caches that have a
 * standby. Each answer is read after its question, and questions that wait together share a
 * reading.
 */
public final class TraitsServer {
  private static final Logger LOG = LoggerFactory.getLogger(TraitsServer.class);

  private final Scheduler scheduler;
  private final Network network;
  private final PostgresUrl url;
  private final Executor worker;
  private final ServerTraits traits;

  /** The number of each cache's newest question. */
  private Map<Peer, Long> waiting = new HashMap<>();

  private boolean isReading;

  /** Call it on the scheduler's thread. */
  public TraitsServer(Scheduler scheduler, Network network, PostgresUrl url) {
    this.scheduler = scheduler;
    this.network = network;
    this.url = url;
    worker = url.machine().newThreads("postgres-likeness", 1);
    traits = new ServerTraits(scheduler::nowNanos);
    network.listen(
        Network.Service.SERVER_TRAITS,
        (from, message) -> {
          waiting.put(from, new ByteReader(message).int64());
          maybeRead();
        });
  }

  private void maybeRead() {
    if (isReading || waiting.isEmpty()) {
      return;
    }
    Map<Peer, Long> askers = waiting;
    waiting = new HashMap<>();
    isReading = true;
    worker.execute(
        () -> {
          Map<String, String> found = read();
          scheduler.execute(() -> answer(askers, found));
        });
  }

  /** Empty if the primary cannot be asked. */
  private Map<String, String> read() {
    try (Link link = Link.open(url)) {
      Map<String, String> found = traits.read(link);
      found.put(ServerTraits.TIMELINE, link.startAndTimeline().getValue().toString());
      found.put(Fitness.SYNCHRONOUS_SENDERS, Fitness.synchronousByChance(link));
      link.hangUp();
      return found;
    } catch (SQLException e) {
      LOG.warn("Cannot read what a site's standby is compared with: {}", Link.describe(e));
      return Map.of();
    }
  }

  private void answer(Map<Peer, Long> askers, Map<String, String> found) {
    askers.forEach(
        (cache, number) -> {
          ByteWriter out = new ByteWriter().int64(number);
          Note.writeMap(found, out);
          network.send(cache, Network.Service.SERVER_TRAITS, Network.Lane.REQUEST, out.toBytes());
        });
    isReading = false;
    maybeRead();
  }
}
