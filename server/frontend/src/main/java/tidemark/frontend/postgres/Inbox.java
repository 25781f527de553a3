package tidemark.frontend.postgres;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The messages that wait for their turn. */
final class Inbox {
  /** The most that is read ahead in search of the end of a transaction. */
  private static final long MAX_BYTES = 8 << 20;

  private final LongSupplier nanoTime;
  private Message[] messages = new Message[8];
  private long[] arrivals = new long[8];
  private int head;
  private int size;
  private int groupEnds;
  private long bytes;
  private long preparedBytes;

  Inbox(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  void add(Message message) {
    if (size == messages.length) {
      Message[] larger = new Message[size * 2];
      long[] theirArrivals = new long[size * 2];
      for (int i = 0; i < size; i++) {
        theirArrivals[i] = arrivals[slot(i)];
        larger[i] = messages[slot(i)];
      }
      messages = larger;
      arrivals = theirArrivals;
      head = 0;
    }
    arrivals[slot(size)] = nanoTime.getAsLong();
    messages[slot(size++)] = message;
    bytes += message.heldBytes();
    groupEnds += message.endsGroup() ? 1 : 0;
  }

  /** The message so many places from the front, or null if there are not that many. */
  @Nullable Message peek(int index) {
    return index < size ? messages[slot(index)] : null;
  }

  /** When the message at the front arrived. */
  long arrivalNanos() {
    return arrivals[head];
  }

  void remove() {
    Message message = messages[head];
    messages[head] = Message.SYNC;
    head = slot(1);
    size--;
    bytes -= message.heldBytes();
    preparedBytes -= message instanceof Message.Text text ? text.preparedBytes() : 0;
    groupEnds -= message.endsGroup() ? 1 : 0;
  }

  /** Counts what has been made of a message that is still queued. */
  void onPrepared(Message.Text text) {
    preparedBytes += text.preparedBytes();
  }

  private int slot(int index) {
    return (head + index) & (messages.length - 1);
  }

  boolean isEmpty() {
    return size == 0;
  }

  boolean isFull() {
    return bytes >= MAX_BYTES;
  }

  /** Whether waiting for more messages could not add to the transaction at the front. */
  boolean holdsWholeGroup() {
    return groupEnds > 0 || isFull();
  }

  long heldBytes() {
    return bytes + preparedBytes + (long) (Integer.BYTES + Long.BYTES) * messages.length;
  }
}
