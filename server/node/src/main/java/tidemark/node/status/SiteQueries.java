package tidemark.node.status;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.session.queries.Figures;
import tidemark.session.queries.QueryStatistics;

/**
 * Asks a site's other caches for their figures when a client reads {@code tidemark.queries}. One
 * that does not answer in time is left out.
 */
public final class SiteQueries implements QueryStatistics.Gatherer {
  private static final long TIMEOUT_NANOS = 500 * Scheduler.MILLIS;

  /** Clients spread evenly over a site, so this many can speak for a larger one. */
  private static final int MAX_OTHERS = 15;

  private static final class Round {
    final long id;
    final Set<String> awaited = new HashSet<>();
    final List<Figures> figures = new ArrayList<>();
    final List<Consumer<List<Figures>>> askers = new ArrayList<>();

    Round(long id) {
      this.id = id;
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Observed node;
  private final QueryStatistics own;
  private @Nullable Round round;

  /** Call it on the scheduler thread. */
  public SiteQueries(Scheduler scheduler, Network network, Observed node, QueryStatistics own) {
    this.scheduler = scheduler;
    this.network = network;
    this.node = node;
    this.own = own;
    network.listen(Network.Service.QUERIES, this::onMessage);
  }

  @Override
  public void gather(Consumer<List<Figures>> then) {
    scheduler.execute(
        () -> {
          Round current = round != null ? round : ask();
          current.askers.add(then);
          if (current.awaited.isEmpty()) {
            finish(current);
          }
        });
  }

  private Round ask() {
    Round asked = new Round(scheduler.nowNanos());
    round = asked;
    for (Peer peer : node.neighbours().stream().limit(MAX_OTHERS).toList()) {
      asked.awaited.add(peer.name());
      send(peer, new ByteWriter().int64(asked.id).bool(false));
    }
    scheduler.schedule(TIMEOUT_NANOS, () -> finish(asked));
    return asked;
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    long id = in.int64();
    boolean isAnswer = in.bool();
    Round current = round;
    if (!isAnswer) {
      send(from, new ByteWriter().int64(id).bool(true).list(ownFigures(), Figures::writeTo));
    } else if (current != null && current.id == id && current.awaited.remove(from.name())) {
      current.figures.addAll(in.list(Figures::readFrom));
      if (current.awaited.isEmpty()) {
        finish(current);
      }
    }
  }

  private void finish(Round finished) {
    if (finished.equals(round)) {
      round = null;
      finished.figures.addAll(ownFigures());
      List<Figures> merged = Figures.merge(finished.figures, QueryStatistics.SHAPES);
      finished.askers.forEach(asker -> asker.accept(merged));
      finished.askers.clear();
      finished.figures.clear();
    }
  }

  private List<Figures> ownFigures() {
    return own.busiest(QueryStatistics.SHAPES, _ -> true);
  }

  private void send(Peer to, ByteWriter message) {
    network.send(to, Network.Service.QUERIES, Network.Lane.BULK, message.toBytes());
  }
}
