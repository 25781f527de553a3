package tidemark.bench.team;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The recent part of the hub's stream: the starting state, the time of the start, and chapters. A
 * follower names its position, so it can change from one source to another. Thread-safe.
 */
final class Backlog {
  /** Two and a half minutes of chapters. */
  private static final int KEPT_MESSAGES = 1500;

  private static final long HEARTBEAT_MILLIS = 1000;

  private final Map<Long, Message> kept = new HashMap<>();
  private long length;
  private long chapters;
  private long first;
  private boolean closed;

  synchronized void add(Message message) {
    kept.put(length++, message);
    if (message.kind() == Message.Kind.CHAPTER && ++chapters > KEPT_MESSAGES) {
      while (kept.size() > KEPT_MESSAGES) {
        kept.remove(first++);
      }
    }
    notifyAll();
  }

  synchronized long length() {
    return length;
  }

  /** Answers a {@link Message.Kind#FOLLOW}, until either side ends. */
  void serve(Message request, Link link) throws IOException, InterruptedException {
    long position = request.as(Long.class);
    while (!isClosedAt(position)) {
      Message message = await(position);
      link.write(message);
      position += message.kind() == Message.Kind.HEARTBEAT ? 0 : 1;
    }
  }

  private synchronized boolean isClosedAt(long position) {
    return closed && position >= length;
  }

  @SuppressWarnings("WaitNotInLoop") // Waking early costs only a heartbeat.
  private synchronized Message await(long position) throws IOException, InterruptedException {
    if (position < first) {
      throw new IOException("the generator is too far behind to catch up");
    }
    if (position >= length) {
      wait(HEARTBEAT_MILLIS);
    }
    return kept.getOrDefault(position, Message.of(Message.Kind.HEARTBEAT));
  }

  /** Followers get what there is, and are then let go. */
  synchronized void close() {
    closed = true;
    notifyAll();
  }
}
