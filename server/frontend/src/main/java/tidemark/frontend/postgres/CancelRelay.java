package tidemark.frontend.postgres;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * Takes a cancel request to the node of the site that has its session. It comes on a connection of
 * its own, which a load balancer may give to any of them.
 */
final class CancelRelay {
  private static final long PATIENCE_NANOS = Scheduler.SECONDS;
  private static final int MAX_PENDING = 10_000;

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<List<Peer>> neighbours;
  private final CancelKeys keys;
  private final Map<Long, Runnable> pending = new HashMap<>();
  private long lastRequest;

  /** Make it on the scheduler's thread. */
  CancelRelay(
      Scheduler scheduler, Network network, Supplier<List<Peer>> neighbours, CancelKeys keys) {
    this.scheduler = scheduler;
    this.network = network;
    this.neighbours = neighbours;
    this.keys = keys;
    network.listen(Network.Service.CANCELS, this::onMessage);
  }

  /** Any thread may call it. It runs {@code then} once a node has acted, or none has in time. */
  void passOn(int processId, int secretKey, Runnable then) {
    scheduler.execute(
        () -> {
          List<Peer> owners =
              neighbours.get().stream()
                  .filter(peer -> CancelKeys.mayBeOf(peer.name(), processId))
                  .toList();
          if (owners.isEmpty() || pending.size() >= MAX_PENDING) {
            then.run();
            return;
          }
          long request = ++lastRequest;
          pending.put(request, then);
          scheduler.schedule(PATIENCE_NANOS, () -> finish(request));
          ByteWriter out = new ByteWriter().varLong(request).bool(false);
          byte[] message = out.int64(processId).int64(secretKey).toBytes();
          owners.forEach(owner -> send(owner, message));
        });
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    long request = in.varLong();
    boolean isAnswer = in.bool();
    if (isAnswer) {
      finish(request);
    } else {
      byte[] answer = new ByteWriter().varLong(request).bool(true).toBytes();
      keys.cancelOwn(
          (int) in.int64(), (int) in.int64(), () -> scheduler.execute(() -> send(from, answer)));
    }
  }

  private void send(Peer to, byte[] message) {
    network.send(to, Network.Service.CANCELS, Network.Lane.REQUEST, message);
  }

  private void finish(long request) {
    Runnable then = pending.remove(request);
    if (then != null) {
      then.run();
    }
  }
}
