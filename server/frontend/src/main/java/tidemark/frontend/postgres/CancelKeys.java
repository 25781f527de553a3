package tidemark.frontend.postgres;

import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The keys with which a node's SQL connections can be cancelled, from any of its event loops. */
final class CancelKeys {
  private record Cancellable(Runnable cancel, Channel channel, int secretKey) {}

  /**
   * Above any that Linux gives a process. A client may hand its id to {@code pg_cancel_backend}, or
   * take a notification with that id for its own, so it must not be one of PostgreSQL's.
   */
  private static final int FIRST_PROCESS_ID = 1 << 30;

  /** The ten bits above these hint at the node. */
  private static final int SERIAL_BITS = 20;

  private static final int SERIALS = 1 << SERIAL_BITS;

  private final SecureRandom random = new SecureRandom();
  private final Map<Integer, Cancellable> byProcessId = new ConcurrentHashMap<>();
  private int firstProcessId = FIRST_PROCESS_ID;
  private int lastSerial = -1;
  private volatile @Nullable CancelRelay relay;

  /** Call it before the first connection. */
  synchronized void shareThrough(CancelRelay given, String node) {
    relay = given;
    firstProcessId = firstProcessIdOf(node);
  }

  private static int firstProcessIdOf(String node) {
    return FIRST_PROCESS_ID + Math.floorMod(node.hashCode(), 1 << 10) * SERIALS;
  }

  static boolean mayBeOf(String node, int processId) {
    return (processId & -SERIALS) == firstProcessIdOf(node);
  }

  synchronized int newProcessId() {
    do {
      lastSerial = (lastSerial + 1) % SERIALS;
    } while (byProcessId.containsKey(firstProcessId + lastSerial));
    return firstProcessId + lastSerial;
  }

  /** Lets the connection be cancelled until its channel closes, with the key that this gives. */
  int register(int processId, Channel channel, Runnable cancel) {
    int secretKey = random.nextInt();
    byProcessId.put(processId, new Cancellable(cancel, channel, secretKey));
    channel.closeFuture().addListener(closed -> byProcessId.remove(processId));
    return secretKey;
  }

  /**
   * Runs {@code then} when the request has had its effect. A client that waits for that may send
   * its next statement without fear for it.
   */
  void cancel(int processId, int secretKey, Runnable then) {
    if (cancelOwn(processId, secretKey, then)) {
      return;
    }
    CancelRelay others = relay;
    if (others == null) {
      then.run();
    } else {
      others.passOn(processId, secretKey, then);
    }
  }

  /** Gives false, and runs nothing, if this node has no such connection. */
  boolean cancelOwn(int processId, int secretKey, Runnable then) {
    Cancellable target = byProcessId.get(processId);
    if (target == null || target.secretKey != secretKey) {
      return false;
    }
    target
        .channel
        .eventLoop()
        .execute(
            () -> {
              target.cancel.run();
              then.run();
            });
    return true;
  }
}
