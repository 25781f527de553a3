package tidemark.standby;

import static tidemark.standby.Refusals.because;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.gateway.connection.Dialler;
import tidemark.gateway.connection.ServerConnection;
import tidemark.passthrough.wire.FramedMessage;

/**
 * A bounded number of {@link Seat}s. A query leaves nothing on one, and whoever gets none goes
 * home, so there is none of the pool's pinning, review or rationing.
 */
final class Seats {
  private static final long QUEUE_NANOS = 250 * Scheduler.MILLIS;
  private static final long OPENING_NANOS = Scheduler.SECONDS;
  private static final long REFUSAL_NANOS = Scheduler.SECONDS;
  private static final long IDLE_NANOS = 30 * Scheduler.SECONDS;
  private static final long SWEEP_NANOS = 50 * Scheduler.MILLIS;

  private record Wish(Seat.Key key, long sinceNanos, Reply<Seat> reply) {}

  private record Refusal(SqlException reason, long nanos) {}

  private final Scheduler scheduler;
  private final Dialler dialler;
  private final IntSupplier limit;

  /** The most recently used first. */
  private final ArrayDeque<Seat> idle = new ArrayDeque<>();

  /** A session has at most one here. */
  private final ArrayDeque<Wish> queue = new ArrayDeque<>();

  private final Map<Seat.Key, Refusal> refusals = new HashMap<>();

  /** With those that are being opened or closed. */
  private int count;

  Seats(Scheduler scheduler, Dialler dialler, IntSupplier limit) {
    this.scheduler = scheduler;
    this.dialler = dialler;
    this.limit = limit;
    scheduler.repeat(SWEEP_NANOS, this::sweep);
  }

  int count() {
    return count;
  }

  int limit() {
    return limit.getAsInt();
  }

  void take(Seat.Key key, Reply<Seat> reply) {
    queue.add(new Wish(key, scheduler.nowNanos(), reply));
    serve();
  }

  /** It must be between transactions. */
  void giveBack(Seat seat) {
    if (seat.connection.isRetired) {
      discard(seat);
      return;
    }
    seat.idleSinceNanos = scheduler.nowNanos();
    idle.addFirst(seat);
    onLoss(
        seat,
        () -> {
          idle.remove(seat);
          discard(seat);
        });
    serve();
  }

  void discard(Seat seat) {
    seat.connection.leave(this::onGone);
  }

  void discardIdle() {
    while (!idle.isEmpty()) {
      discard(idle.remove());
    }
  }

  /** For one whose query may still be running. */
  void abort(Seat seat, Runnable onClosed) {
    dialler.cancelUntilClosed(seat.connection);
    seat.connection.close(
        () -> {
          onClosed.run();
          onGone();
        });
  }

  /** Listens to a connection on which no query of a client's is running. */
  static void onLoss(Seat seat, Runnable then) {
    seat.connection.handOver(
        new ServerConnection.Listener() {
          @Override
          public void onMessage(FramedMessage message) {}

          @Override
          public void onClosed() {
            then.run();
          }
        });
  }

  private void onGone() {
    count--;
    serve();
  }

  private void serve() {
    while (!queue.isEmpty()) {
      Seat.Key key = queue.getFirst().key;
      Seat seat = takeIdle(key);
      Refusal refusal = refusals.isEmpty() ? null : refusals.get(key);
      if (seat != null) {
        queue.remove().reply.succeed(seat);
      } else if (refusal != null) {
        queue.remove().reply.fail(refusal.reason);
      } else if (count < limit()) {
        count++;
        new Opening(queue.remove()).start();
      } else if (!idle.isEmpty()) {
        idle.removeLast().connection.leave(new Opening(queue.remove())::start);
      } else {
        return;
      }
    }
  }

  private @Nullable Seat takeIdle(Seat.Key key) {
    for (Iterator<Seat> each = idle.iterator(); each.hasNext(); ) {
      Seat seat = each.next();
      if (seat.key.equals(key)) {
        each.remove();
        return seat;
      }
    }
    return null;
  }

  private void sweep() {
    long nowNanos = scheduler.nowNanos();
    refusals.values().removeIf(refusal -> nowNanos - refusal.nanos > REFUSAL_NANOS);
    while (!queue.isEmpty() && nowNanos - queue.getFirst().sinceNanos > QUEUE_NANOS) {
      queue.remove().reply.fail(because("all of this node's connections to it are busy"));
    }
    if (!idle.isEmpty()
        && (nowNanos - idle.getLast().idleSinceNanos > IDLE_NANOS
            || !idle.getLast().key.era().equals(idle.getFirst().key.era())
            || count > limit())) {
      discard(idle.removeLast());
    }
  }

  /** Its wish does not wait for long, and a connection that comes later serves another. */
  private final class Opening {
    private final Seat.Key key;
    private @Nullable Reply<Seat> reply;

    Opening(Wish wish) {
      key = wish.key;
      reply = wish.reply;
      scheduler.schedule(OPENING_NANOS, () -> refuse(because("it is slow to take a connection")));
    }

    void start() {
      dialler.dialWith(
          key.fixed().login(),
          Seat.startupParameters(key.fixed()),
          _ -> {},
          Reply.of(
              connection -> furnish(new Seat(key, connection)),
              error -> {
                refuse(because("it refuses the session's login, with " + error.state()));
                onGone();
              }));
    }

    private void furnish(Seat seat) {
      onLoss(seat, () -> fail(seat, because("it closed the connection")));
      seat.furnish(Reply.of(this::succeed, reason -> fail(seat, reason)));
    }

    private void succeed(Seat seat) {
      Reply<Seat> waiting = reply;
      reply = null;
      if (waiting != null) {
        waiting.succeed(seat);
      } else {
        giveBack(seat);
      }
    }

    private void fail(Seat seat, SqlException reason) {
      refuse(reason);
      discard(seat);
    }

    private void refuse(SqlException reason) {
      Reply<Seat> waiting = reply;
      reply = null;
      if (waiting != null) {
        refusals.put(key, new Refusal(reason, scheduler.nowNanos()));
        waiting.fail(reason);
      }
    }
  }
}
