package tidemark.frontend.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;

/** A client's messages that wait for their turn. */
final class RoutedInbox {
  /** A longer group is passed through as it comes. */
  private static final int MAX_REQUESTS = 4_096;

  private static final long MAX_BYTES = 1 << 20;
  private static final int MAX_MESSAGE_BYTES = 1 << 30;

  /** Unlike other messages, a Parse is held whole at home. */
  private static final int MAX_PARSE_BYTES = 64 << 20;

  private final Routing routing;
  private final Splitter splitter = new Splitter("d", MAX_MESSAGE_BYTES);
  private final ArrayList<WaitingMessage> requests = new ArrayList<>();
  private int head;
  private long bytes;
  private @Nullable SqlException violation;

  RoutedInbox(Routing routing) {
    this.routing = routing;
  }

  void add(byte[] received) {
    if (violation == null) {
      splitter.add(received);
    }
  }

  /** The requests that have come, as far as they fit. It is good until the next change. */
  List<WaitingMessage> requests() {
    try {
      for (FramedMessage next;
          violation == null && !isFull() && (next = splitter.next()) != null; ) {
        if (next.type() == 'P' && next.bytes().length > MAX_PARSE_BYTES) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED, "a prepared statement has 64 MiB of text at most");
        }
        WaitingMessage request = new WaitingMessage(next, routing);
        requests.add(request);
        bytes += request.heldBytes();
      }
    } catch (SqlException malformed) {
      violation = malformed;
    }
    return head == 0 ? requests : requests.subList(head, requests.size());
  }

  /** Why nothing follows the requests that are left, or null if more may. */
  @Nullable SqlException violation() {
    return violation;
  }

  void remove(int count) {
    for (int end = head + count; head < end; head++) {
      bytes -= requests.get(head).heldBytes();
      requests.get(head).dropFetches();
    }
    if (head == requests.size()) {
      requests.clear();
      head = 0;
    } else if (head * 2 >= requests.size()) {
      requests.subList(0, head).clear();
      head = 0;
    }
  }

  boolean isFull() {
    return requests.size() - head >= MAX_REQUESTS || bytes >= MAX_BYTES;
  }

  long heldBytes() {
    return bytes + splitter.queuedBytes();
  }
}
