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
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.connection.Dialler;
import tidemark.pgclient.connection.ServerConnection;

/**
 * A bounded number of {@link StandbyConnection}s. A query leaves nothing on one, and whoever gets
 * none goes home, so there is none of the pool's pinning, review or rationing.
 */
final class StandbyPool {
  private static final long QUEUE_NANOS = 250 * Scheduler.MILLIS;
  private static final long OPENING_NANOS = Scheduler.SECONDS;
  private static final long REFUSAL_NANOS = Scheduler.SECONDS;
  private static final long IDLE_NANOS = 30 * Scheduler.SECONDS;
  private static final long SWEEP_NANOS = 50 * Scheduler.MILLIS;

  private record Wish(StandbyConnection.Key key, long sinceNanos, Reply<StandbyConnection> reply) {}

  private record Refusal(SqlException reason, long nanos) {}

  private final Scheduler scheduler;
  private final Dialler dialler;
  private final IntSupplier limit;

  /** The most recently used first. */
  private final ArrayDeque<StandbyConnection> idle = new ArrayDeque<>();

  /** A session has at most one here. */
  private final ArrayDeque<Wish> queue = new ArrayDeque<>();

  private final Map<StandbyConnection.Key, Refusal> refusals = new HashMap<>();

  /** With those that are being opened or closed. */
  private int count;

  StandbyPool(Scheduler scheduler, Dialler dialler, IntSupplier limit) {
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

  void take(StandbyConnection.Key key, Reply<StandbyConnection> reply) {
    queue.add(new Wish(key, scheduler.nowNanos(), reply));
    serve();
  }

  /** It must be between transactions. */
  void giveBack(StandbyConnection standbyConnection) {
    if (standbyConnection.connection.isRetired) {
      discard(standbyConnection);
      return;
    }
    standbyConnection.idleSinceNanos = scheduler.nowNanos();
    idle.addFirst(standbyConnection);
    onLoss(
        standbyConnection,
        () -> {
          idle.remove(standbyConnection);
          discard(standbyConnection);
        });
    serve();
  }

  void discard(StandbyConnection standbyConnection) {
    standbyConnection.connection.leave(this::onGone);
  }

  void discardIdle() {
    while (!idle.isEmpty()) {
      discard(idle.remove());
    }
  }

  /** For one whose query may still be running. */
  void abort(StandbyConnection standbyConnection, Runnable onClosed) {
    dialler.cancelUntilClosed(standbyConnection.connection);
    standbyConnection.connection.close(
        () -> {
          onClosed.run();
          onGone();
        });
  }

  /** Listens to a connection on which no query of a client's is running. */
  static void onLoss(StandbyConnection standbyConnection, Runnable then) {
    standbyConnection.connection.handOver(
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
      StandbyConnection.Key key = queue.getFirst().key;
      StandbyConnection standbyConnection = takeIdle(key);
      Refusal refusal = refusals.isEmpty() ? null : refusals.get(key);
      if (standbyConnection != null) {
        queue.remove().reply.succeed(standbyConnection);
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

  private @Nullable StandbyConnection takeIdle(StandbyConnection.Key key) {
    for (Iterator<StandbyConnection> each = idle.iterator(); each.hasNext(); ) {
      StandbyConnection standbyConnection = each.next();
      if (standbyConnection.key.equals(key)) {
        each.remove();
        return standbyConnection;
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
    private final StandbyConnection.Key key;
    private @Nullable Reply<StandbyConnection> reply;

    Opening(Wish wish) {
      key = wish.key;
      reply = wish.reply;
      scheduler.schedule(OPENING_NANOS, () -> refuse(because("it is slow to take a connection")));
    }

    void start() {
      dialler.dialWith(
          key.fixed().login(),
          StandbyConnection.startupParameters(key.fixed()),
          _ -> {},
          Reply.of(
              connection -> furnish(new StandbyConnection(key, connection)),
              error -> {
                refuse(because("it refuses the session's login, with " + error.state()));
                onGone();
              }));
    }

    private void furnish(StandbyConnection standbyConnection) {
      onLoss(standbyConnection, () -> fail(standbyConnection, because("it closed the connection")));
      standbyConnection.furnish(Reply.of(this::succeed, reason -> fail(standbyConnection, reason)));
    }

    private void succeed(StandbyConnection standbyConnection) {
      Reply<StandbyConnection> waiting = reply;
      reply = null;
      if (waiting != null) {
        waiting.succeed(standbyConnection);
      } else {
        giveBack(standbyConnection);
      }
    }

    private void fail(StandbyConnection standbyConnection, SqlException reason) {
      refuse(reason);
      discard(standbyConnection);
    }

    private void refuse(SqlException reason) {
      Reply<StandbyConnection> waiting = reply;
      reply = null;
      if (waiting != null) {
        refusals.put(key, new Refusal(reason, scheduler.nowNanos()));
        waiting.fail(reason);
      }
    }
  }
}
