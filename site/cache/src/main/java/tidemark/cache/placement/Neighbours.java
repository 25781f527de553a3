package tidemark.cache.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.Sweeper;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;

/**
 * Requests and replies between the caches of a site. A message is its kind, a request id and a
 * body. A request that goes unanswered is not repeated: its sender tries somewhere else.
 */
public final class Neighbours implements Network.Receiver {
  /** What a neighbour can be asked. */
  public enum Ask {
    READ,
    ROWS,
    PLAN,
    LAYOUT
  }

  /** Answers one kind of request, at once or later. */
  public interface Handler {
    void handle(ByteReader request, Reply<Consumer<ByteWriter>> reply);
  }

  /** The failure of a request that the neighbour never answered. */
  public static final String NO_ANSWER = "08006";

  private static final String NOT_READY = "08004";

  private static final int ANSWER = 0xFE;
  private static final int ERROR = 0xFF;
  private static final int MAX_PENDING = 100_000;
  private static final long SWEEP_NANOS = 20 * Scheduler.MILLIS;

  private record Pending<T>(
      Peer peer, long deadlineNanos, Function<ByteReader, T> decoder, Reply<T> reply) {

    Runnable completion(ByteReader in) {
      T value = decoder.apply(in);
      return () -> reply.succeed(value);
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Placement placement;
  private final Map<Integer, Handler> handlers = new HashMap<>();
  private final Map<Long, Pending<?>> pending = new LinkedHashMap<>();
  private final Sweeper sweeper;
  private long nextId;

  public Neighbours(
      Scheduler scheduler, Network network, Placement placement, RandomGenerator random) {
    this.scheduler = scheduler;
    this.network = network;
    this.placement = placement;
    // A restarted node must not take a reply that was meant for its former self.
    this.nextId = random.nextLong();
    network.listen(Service.SITE, this);
    sweeper =
        new Sweeper(
            scheduler,
            SWEEP_NANOS,
            () -> abandon(one -> one.deadlineNanos <= scheduler.nowNanos()),
            pending::isEmpty);
  }

  /** How a node that has not yet joined the log declines. Its asker sees {@link #NO_ANSWER}. */
  private static SqlException notReady() {
    return new SqlException(NOT_READY, "this node has only just started");
  }

  /** Until a request has a handler it is declined, and another node may be asked. */
  public void handle(Ask ask, Handler handler) {
    handlers.put(code(ask), handler);
  }

  public <T> void ask(
      Peer peer,
      Ask ask,
      Consumer<ByteWriter> body,
      long timeoutNanos,
      Function<ByteReader, T> decoder,
      Reply<T> reply) {
    if (pending.size() >= MAX_PENDING) {
      reply.fail(new SqlException(SqlState.OVERLOADED, "too many requests wait for neighbours"));
      return;
    }
    long id = nextId++;
    pending.put(id, new Pending<>(peer, scheduler.nowNanos() + timeoutNanos, decoder, reply));
    sweeper.wake();
    send(peer, code(ask), id, body);
  }

  @Override
  public void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    int kind = in.int8();
    long id = in.int64();
    Handler handler = handlers.get(kind);
    if (handler != null) {
      handler.handle(
          in,
          Reply.of(
              body -> send(from, ANSWER, id, body),
              error -> send(from, ERROR, id, error::writeTo)));
      return;
    }
    if (kind != ANSWER && kind != ERROR) {
      send(from, ERROR, id, notReady()::writeTo);
      return;
    }
    Pending<?> request = pending.get(id);
    if (request == null) {
      return;
    }
    if (kind == ANSWER) {
      Runnable completion = request.completion(in);
      pending.remove(id);
      completion.run();
    } else {
      SqlException error = SqlException.readFrom(in);
      if (error.state().equals(NOT_READY)) {
        onUnreachable(from);
      } else {
        pending.remove(id);
        request.reply.fail(error);
      }
    }
  }

  @Override
  public void onUnreachable(Peer peer) {
    placement.suspect(peer);
    abandon(one -> one.peer.name().equals(peer.name()));
  }

  public void onMembers(List<Peer> members) {
    Set<String> live = new HashSet<>();
    members.forEach(member -> live.add(member.name()));
    abandon(one -> !live.contains(one.peer.name()));
  }

  private void abandon(Predicate<Pending<?>> isLost) {
    List<Pending<?>> lost = new ArrayList<>();
    pending.values().removeIf(one -> isLost.test(one) && lost.add(one));
    for (Pending<?> one : lost) {
      one.reply.fail(new SqlException(NO_ANSWER, one.peer.name() + " did not answer"));
    }
  }

  private void send(Peer to, int kind, long id, Consumer<ByteWriter> body) {
    ByteWriter out = new ByteWriter(256).int8(kind).int64(id);
    body.accept(out);
    network.send(to, Service.SITE, Lane.REQUEST, out.toBytes());
  }

  @SuppressWarnings("EnumOrdinal")
  public static int code(Ask ask) {
    return ask.ordinal();
  }
}
