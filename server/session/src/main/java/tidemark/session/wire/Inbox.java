package tidemark.session.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Heap;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;

/** Cuts a logged-in client's bytes into requests, which wait here for their turn. */
public final class Inbox<R extends Request> {
  private static final String TYPES = "BESDPQCHdcfFX";
  private static final int MAX_KEPT_PLACES = 1_024;
  private static final long LONG_STEP_BYTES = 32 << 20;

  /** Beyond the first two, bytes stay uncut. A CopyData comes in pieces, and has no limit. */
  public record Limits(int requests, long bytes, int messageBytes) {}

  private final Limits limits;
  private final Function<FramedMessage, R> reader;
  private final Splitter splitter;
  private final ArrayList<R> requests = new ArrayList<>();
  private int head;
  private int groupEnds;
  private long bytes;
  private @Nullable SqlException violation;

  /** If {@code reader} throws, that is the {@link #violation}. */
  public Inbox(Limits limits, Function<FramedMessage, R> reader) {
    this.limits = limits;
    this.reader = reader;
    splitter = new Splitter("d", limits.messageBytes);
  }

  public void add(byte[] received) {
    if (violation != null) {
      return;
    }
    long steps = splitter.queuedBytes() / LONG_STEP_BYTES;
    splitter.add(received);
    // A message is held twice: first in pieces and whole, and then whole and as text.
    if (splitter.queuedBytes() / LONG_STEP_BYTES > steps
        && !Heap.hasRoomFor(splitter.queuedBytes() + 2 * LONG_STEP_BYTES)) {
      violation = new SqlException("53200", "the node has too little memory free for this message");
    }
  }

  /** Queues the requests that have come, as far as they fit. Gives whether there were any. */
  public boolean fill() {
    int before = requests.size();
    try {
      for (FramedMessage next;
          violation == null && !isFull() && (next = splitter.next()) != null; ) {
        if (TYPES.indexOf(next.type()) < 0) {
          throw Fields.violation("invalid frontend message type " + (int) next.type());
        }
        R request = reader.apply(next);
        requests.add(request);
        bytes += request.heldBytes();
        groupEnds += request.endsGroup() ? 1 : 0;
      }
    } catch (SqlException malformed) {
      violation = malformed;
    }
    return requests.size() > before;
  }

  /** It is good until the next change. */
  public List<R> requests() {
    return head == 0 ? requests : requests.subList(head, requests.size());
  }

  /** The request so many places from the front, or null if there are not that many. */
  public @Nullable R peek(int index) {
    return head + index < requests.size() ? requests.get(head + index) : null;
  }

  public boolean has(int index, char type) {
    R request = peek(index);
    return request != null && request.type == type;
  }

  /**
   * Recognises the usual way to run a prepared statement: Bind, perhaps Describe, and Execute of
   * the unnamed portal, for all of its rows. Gives how many requests that is, or 0.
   */
  @SuppressWarnings("ReferenceEquality") // A splitter gives these very objects.
  public int lengthOfCall(int index) {
    R bind = peek(index);
    R second = peek(index + 1);
    if (bind == null || second == null || bind.type != 'B' || !bind.portal.isEmpty()) {
      return 0;
    }
    int length = second.message == FramedMessage.DESCRIBE ? 3 : 2;
    R last = peek(index + length - 1);
    return last != null && last.message == FramedMessage.EXECUTE ? length : 0;
  }

  /** Why nothing follows the requests that are left, or null if more may. */
  public @Nullable SqlException violation() {
    return violation;
  }

  public void remove(int count) {
    for (int end = head + count; head < end; head++) {
      R request = requests.get(head);
      bytes -= request.heldBytes();
      groupEnds -= request.endsGroup() ? 1 : 0;
      request.onRemoved();
    }
    if (head == requests.size()) {
      requests.clear();
      if (head > MAX_KEPT_PLACES) {
        requests.trimToSize();
      }
      head = 0;
    } else if (head * 2 >= requests.size()) {
      requests.subList(0, head).clear();
      head = 0;
    }
  }

  public boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Whether the client's next byte starts the next request to be taken. */
  public boolean hasNoBytes() {
    return isEmpty() && violation == null && !hasUncutBytes();
  }

  public boolean hasUncutBytes() {
    return !splitter.isBetweenMessages();
  }

  public boolean isFull() {
    return requests.size() - head >= limits.requests || bytes >= limits.bytes;
  }

  /** Whether much has come that it has yet to cut, as when messages are short and many. */
  public boolean isBehind() {
    return splitter.queuedBytes() >= limits.bytes && !splitter.isStarved();
  }

  /** Whether waiting for more requests could not add to the group at the front. */
  public boolean holdsWholeGroup() {
    return groupEnds > 0 || isFull() || violation != null;
  }

  public long heldBytes() {
    return bytes + splitter.queuedBytes();
  }
}
