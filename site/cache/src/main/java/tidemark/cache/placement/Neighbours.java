package tidemark.cache.placement;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.net.PendingRequest;
import tidemark.net.PendingRequests;
import tidemark.origin.Epochs;
import tidemark.protocol.Branch;

/**
 * Requests and replies between the caches of a site. A message is its kind, a request id, the
 * sender's last epochs and a body. A request that goes unanswered is not repeated: its sender tries
 * somewhere else.
 */
public final class Neighbours implements Network.Receiver {
  /** What a neighbour can be asked. */
  public enum Ask {
    READ,
    ROWS,
    PLAN,
    WARMTH,
    LAYOUT,
    CALLS,
    LEAVING
  }

  /** Answers one kind of request, at once or later. */
  public interface Handler {
    void handle(ByteReader request, Reply<Consumer<ByteWriter>> reply);
  }

  /** The failure of a request that the neighbour never answered. */
  public static final String NO_ANSWER = "08006";

  private static final String NOT_READY = "08004";

  private static final int CANCEL = 0xFD;
  private static final int ANSWER = 0xFE;
  private static final int ERROR = 0xFF;
  private static final int MAX_PENDING = 100_000;

  private static final class Request<T> extends PendingRequest<T> {
    final Peer peer;

    Request(Peer peer, Function<ByteReader, T> decoder, Reply<T> reply) {
      super(decoder, reply);
      this.peer = peer;
    }

    SqlException unanswered() {
      return new SqlException(NO_ANSWER, peer.name() + " did not answer");
    }
  }

  private record Asked(String peer, long id) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Placement placement;
  private final Supplier<Branch> branch;
  private final BooleanSupplier hasFreshProof;
  private final Map<Integer, Handler> handlers = new HashMap<>();
  private final PendingRequests<Request<?>> pending;

  /** For each request that this node is answering, whether its asker still wants it. */
  private final Map<Asked, AtomicBoolean> answering = new HashMap<>();

  public Neighbours(
      Scheduler scheduler,
      Network network,
      Placement placement,
      Supplier<Branch> branch,
      BooleanSupplier hasFreshProof,
      RandomGenerator random) {
    this.branch = branch;
    this.hasFreshProof = hasFreshProof;
    this.scheduler = scheduler;
    this.network = network;
    this.placement = placement;
    this.pending =
        new PendingRequests<>(scheduler, random, Request::unanswered, this::cancelUnwanted);
    network.listen(Service.SITE, this);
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
    Request<T> request = new Request<>(peer, decoder, reply);
    pending.add(request, scheduler.nowNanos() + timeoutNanos);
    if (!send(peer, code(ask), request.id(), body)) {
      pending.fail(request, tooLarge());
    }
  }

  @Override
  public void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    int kind = in.int8();
    long id = in.int64();
    branch.get().learn(Epochs.readFrom(in));
    Handler handler = handlers.get(kind);
    if (handler != null
        && (kind == code(Ask.READ) || kind == code(Ask.ROWS))
        && !hasFreshProof.getAsBoolean()) {
      // What it holds may have been undone meanwhile, and only its next proof will show that.
      send(
          from,
          ERROR,
          id,
          new SqlException(NO_ANSWER, "this node has not heard from home")::writeTo);
      return;
    }
    if (handler != null) {
      answer(from, id, handler, in);
      return;
    }
    if (kind == CANCEL) {
      AtomicBoolean isWanted = answering.remove(new Asked(from.name(), id));
      if (isWanted != null) {
        isWanted.set(false);
      }
      return;
    }
    if (kind != ANSWER && kind != ERROR) {
      send(from, ERROR, id, notReady()::writeTo);
      return;
    }
    Request<?> request = pending.get(id);
    if (request == null) {
      return;
    }
    if (kind == ANSWER) {
      pending.succeed(request, in);
    } else {
      SqlException error = SqlException.readFrom(in);
      if (error.state().equals(NOT_READY)) {
        onUnreachable(from);
      } else {
        pending.fail(request, error);
      }
    }
  }

  private void answer(Peer from, long id, Handler handler, ByteReader request) {
    Asked asked = new Asked(from.name(), id);
    AtomicBoolean isWanted = new AtomicBoolean(true);
    BiConsumer<Integer, Consumer<ByteWriter>> end =
        (kind, body) -> {
          answering.remove(asked);
          if (!send(from, kind, id, body)) {
            send(from, ERROR, id, tooLarge()::writeTo);
          }
        };
    answering.put(asked, isWanted);
    try {
      handler.handle(
          request,
          Reply.of(
              body -> end.accept(ANSWER, body),
              error -> end.accept(ERROR, error::writeTo),
              isWanted::get));
    } catch (SqlException malformed) {
      answering.remove(asked);
      throw malformed;
    }
  }

  private void cancelUnwanted() {
    pending.failAll(
        request -> !request.isWanted(),
        request -> {
          send(request.peer, CANCEL, request.id(), _ -> {});
          return SqlException.cancelled();
        });
  }

  @Override
  public void onUnreachable(Peer peer) {
    placement.suspect(peer);
    pending.failAll(one -> one.peer.name().equals(peer.name()), Request::unanswered);
  }

  public void onMembers(List<Peer> members) {
    Set<String> live = new HashSet<>();
    members.forEach(member -> live.add(member.name()));
    pending.failAll(one -> !live.contains(one.peer.name()), Request::unanswered);
  }

  private static SqlException tooLarge() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "a message between two caches would be too large");
  }

  /** False if the message is too large to be sent. */
  private boolean send(Peer to, int kind, long id, Consumer<ByteWriter> body) {
    ByteWriter out = new ByteWriter(256).int8(kind).int64(id);
    branch.get().epochs().last(Branch.TOLD_EPOCHS).writeTo(out);
    body.accept(out);
    boolean fits = out.size() <= Network.MAX_MESSAGE_BYTES;
    if (fits) {
      network.send(to, Service.SITE, Lane.REQUEST, out.toBytes());
    }
    return fits;
  }

  @SuppressWarnings("EnumOrdinal")
  public static int code(Ask ask) {
    return ask.ordinal();
  }
}
