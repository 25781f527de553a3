package tidemark.transport.quic;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The messages that wait in a node's paced queues, told apart by identity. Thread-safe. */
@SuppressWarnings("ArrayAsKeyOfSetOrMap")
final class QueuedBodies {
  private final Map<byte[], Boolean> wanted = new ConcurrentHashMap<>();

  void add(byte[] body) {
    wanted.put(body, true);
  }

  void remove(byte[] body) {
    wanted.remove(body);
  }

  boolean contains(byte[] body) {
    return wanted.containsKey(body);
  }

  void withdraw(byte[] body) {
    wanted.replace(body, false);
  }

  boolean isWithdrawn(byte[] body) {
    return !wanted.getOrDefault(body, true);
  }
}
