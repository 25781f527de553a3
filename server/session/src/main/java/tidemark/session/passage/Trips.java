package tidemark.session.passage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Awaited;
import tidemark.session.base.Routing;
import tidemark.session.queries.Cause;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.text.Text;

/**
 * Counts the time for which a session waits for PostgreSQL, and its round trips. Each moment counts
 * once. A group's wait goes to the statement that most needed the trip, and a group that is sent
 * behind an unanswered one costs only the time that it adds.
 */
final class Trips {
  /** The last of a longer pipeline answers for the rest. */
  private static final int MAX_GROUPS = 1_000;

  private record Blame(PassReason departure, Text text, Cause cause) {}

  private final Routing routing;
  private final Outbound outbound;
  private final Awaited<Outbound.Sent> awaited;

  /** At most one for each unanswered group, in their order. */
  private final Deque<Blame> groups = new ArrayDeque<>(1);

  /** It also answers for a rest of its group that names no statement, such as a lone Sync. */
  private @Nullable Text lastText;

  private boolean isLastGroupWhole;
  private int uncountedTrips;
  private long countedToNanos;

  Trips(Routing routing, Outbound outbound, Awaited<Outbound.Sent> awaited) {
    this.routing = routing;
    this.outbound = outbound;
    this.awaited = awaited;
  }

  /**
   * Takes a group, or the next part of one, that has just been written.
   *
   * @param ofReads why its reads have to leave, if it has any
   */
  void onSent(List<WaitingMessage> requests, PassReason why, Cause ofReads) {
    if (awaited.isEmpty()) {
      return;
    }
    boolean needsBlame = groups.isEmpty() || isLastGroupWhole;
    if (groups.isEmpty()) {
      countedToNanos = why.startNanos();
      uncountedTrips = 1;
    } else if (!isLastGroupWhole && groups.getLast().cause == Cause.PREPARE) {
      // The client has not waited for that part.
      groups.removeLast();
      needsBlame = true;
    }
    if (needsBlame && groups.size() < MAX_GROUPS) {
      lastText = neediestOf(requests, why);
      if (lastText != null) {
        Cause cause = onlyPrepare(requests) ? Cause.PREPARE : causeOf(lastText, ofReads);
        groups.add(new Blame(why, lastText, cause));
      }
    }
    isLastGroupWhole = Awaited.endsGroup(requests.getLast().type);
  }

  void onGroupAnswered() {
    if (!awaited.isEmpty() && !groups.isEmpty()) {
      Blame first = groups.size() > 1 ? groups.removeFirst() : groups.getFirst();
      count(first, first.cause);
    }
  }

  /** Any reply may be the last, since a client that has sent a Flush gets no ReadyForQuery. */
  void afterReply() {
    if (awaited.isEmpty() && !groups.isEmpty()) {
      finish(groups.getFirst().cause);
    }
  }

  void onFailed() {
    uncountedTrips = 0;
    if (!groups.isEmpty()) {
      finish(Cause.UNANSWERED);
    }
  }

  private void finish(Cause cause) {
    count(groups.getFirst(), cause);
    groups.clear();
    // An idle session must not keep a text, which may be large.
    lastText = isLastGroupWhole ? null : lastText;
  }

  private void count(Blame blame, Cause cause) {
    long nowNanos = routing.nowNanos();
    blame
        .departure
        .tallyOf(blame.text, routing.tallies)
        .addWait(cause, nowNanos - countedToNanos, uncountedTrips);
    countedToNanos = nowNanos;
    uncountedTrips = 0;
  }

  private @Nullable Text neediestOf(List<WaitingMessage> requests, PassReason why) {
    Text neediest = null;
    for (WaitingMessage request : requests) {
      RoutedStatement bound = request.type == 'E' ? outbound.statementOf(request.portal) : null;
      Text text = bound != null ? bound.text : outbound.textOf(request);
      if (text != null && (neediest == null || need(text, why) > need(neediest, why))) {
        neediest = text;
      }
    }
    return neediest != null ? neediest : lastText;
  }

  /** A write has to leave, whatever is done about the statements beside it. */
  private static int need(Text text, PassReason why) {
    return switch (text.kind()) {
      case WRITE -> 5;
      case READ -> why.isAbout(text) ? 4 : 1;
      case OTHER, LOGIN -> text.traits().endsTransaction ? 3 : why.isAbout(text) ? 2 : 0;
    };
  }

  private static boolean onlyPrepare(List<WaitingMessage> requests) {
    return requests.getFirst().onlyPrepares()
        && requests.stream().allMatch(each -> each.onlyPrepares() || "SH".indexOf(each.type) >= 0);
  }

  private Cause causeOf(Text text, Cause ofReads) {
    return switch (text.kind()) {
      case WRITE -> outbound.outlook.isInTransaction() ? Cause.WRITE_IN_TRANSACTION : Cause.WRITE;
      case READ -> ofReads;
      case OTHER, LOGIN -> text.traits().endsTransaction ? Cause.COMMIT : Cause.OTHER;
    };
  }
}
