package tidemark.frontend.postgres;

import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The keys with which a node's SQL connections can be cancelled, from any of its event loops. */
final class CancelKeys {
  private record Cancellable(Runnable cancel, Channel channel, int secretKey) {}

  /**
   * Above any that Linux gives a process. A client may hand its id to {@code pg_cancel_backend}, or
   * take a notification with that id for its own, so it must not be one of PostgreSQL's.
   */
  private static final int FIRST_PROCESS_ID = 1 << 30;

  private final SecureRandom random = new SecureRandom();
  private final Map<Integer, Cancellable> byProcessId = new ConcurrentHashMap<>();
  private int lastProcessId = Integer.MAX_VALUE;

  synchronized int newProcessId() {
    do {
      lastProcessId = lastProcessId == Integer.MAX_VALUE ? FIRST_PROCESS_ID : lastProcessId + 1;
    } while (byProcessId.containsKey(lastProcessId));
    return lastProcessId;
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
    Cancellable target = byProcessId.get(processId);
    if (target == null || target.secretKey != secretKey) {
      then.run();
      return;
    }
    target
        .channel
        .eventLoop()
        .execute(
            () -> {
              target.cancel.run();
              then.run();
            });
  }
}
