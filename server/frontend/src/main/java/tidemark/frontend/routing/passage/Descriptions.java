package tidemark.frontend.routing.passage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.frontend.routing.state.KeptAnswers;
import tidemark.frontend.routing.state.PostgresSettings;
import tidemark.frontend.routing.state.Routing;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.state.WaitingMessage;
import tidemark.frontend.routing.text.Reasons;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.routing.text.Traits;
import tidemark.origin.LogSight;
import tidemark.passthrough.wire.FramedMessage;

/**
 * Spares a session the trip in which it has a statement described before it sends the values. Many
 * drivers make that trip for every write. PostgreSQL's description is kept among the {@link
 * KeptAnswers}, and holds until the log tells of any change to its catalog.
 */
public final class Descriptions {
  private static final ByteBuffer NO_VALUES = ByteBuffer.allocate(0);

  private record Asked(KeptAnswers.Question question, LogSight sight, ByteWriter replies) {}

  private final Routing routing;

  private @Nullable Asked asked;
  private KeptAnswers.@Nullable Question lastAnswered;

  Descriptions(Routing routing) {
    this.routing = routing;
  }

  /** Whether a group is a Parse of a query or a write, perhaps its Describe, and nothing else. */
  public static boolean isAskedBy(List<WaitingMessage> group) {
    if (group.size() < 2 || group.size() > 3 || group.getFirst().type != 'P') {
      return false;
    }
    Traits traits = group.getFirst().text().traits();
    WaitingMessage second = group.get(1);
    boolean describesIt =
        second.type == 'D'
            && !second.isOfPortal
            && second.statement.equals(group.getFirst().statement);
    return (group.size() == 2 || describesIt)
        && (group.getLast().type == 'S' || group.getLast().type == 'H')
        && traits.isData
        && !traits.namesOurs;
  }

  private static KeptAnswers.Question question(
      List<WaitingMessage> group, PostgresSettings settings) {
    Text text = group.getFirst().text();
    return new KeptAnswers.Question(
        group.size() == 2 ? KeptAnswers.Part.PARSE_ALONE : KeptAnswers.Part.PARSE_AND_DESCRIPTION,
        settings.bearingOnAnswers(),
        text.sql,
        text.declaredTypes,
        0,
        NO_VALUES);
  }

  /** The settings under which PostgreSQL would parse a statement now; null if it is not known. */
  private static @Nullable PostgresSettings settingsIn(State state, Passage passage) {
    if (state.status == 'E'
        || passage.hasTemporaries()
        || (passage.isInTransaction() && !passage.transaction.keepsMeanings())) {
      return null;
    }
    return Objects.requireNonNullElse(passage.transaction.localSettings(), state.settings);
  }

  /** Notes what is about to be sent, if the next replies will be to it. */
  void onSend(List<WaitingMessage> group, State state, Passage passage) {
    PostgresSettings known = settingsIn(state, passage);
    asked = null;
    if (known != null && known.readsAsWeDo && isAskedBy(group)) {
      LogSight sight = routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos());
      if (sight != null) {
        asked = new Asked(question(group, known), sight, new ByteWriter());
      }
    }
  }

  void onReply(FramedMessage reply) {
    if (reply.type() == 'E' && lastAnswered != null && reply.field('C').matches("0A000|42...")) {
      // A trigger may have changed a table in a transaction that was then rolled back.
      routing.kept.remove(lastAnswered);
    }
    Asked current = asked;
    if (current == null) {
      return;
    }
    String lastReplies = current.question.part() == KeptAnswers.Part.PARSE_ALONE ? "1" : "Tn";
    boolean isWhole = lastReplies.indexOf(reply.type()) >= 0;
    asked = !isWhole && (reply.type() == '1' || reply.type() == 't') ? current : null;
    current.replies.raw(reply.bytes());
    if (isWhole) {
      LogSight sight = current.sight;
      long sinceTs = sight.closedTs();
      routing.kept.put(
          current.question,
          new KeptAnswers.Answer(
              current.replies.toBytes(), 0, List.of(), sight.history(), sinceTs, sinceTs),
          sight);
      routing.kept.flights.onAnswered(current.question);
    } else if (asked == null) {
      routing.kept.flights.onFailed(current.question, routing.nowNanos());
    }
  }

  /**
   * What answers a group that {@link #isAskedBy} accepts. Null if another session is asking
   * PostgreSQL just now. Throws if there is nothing to wait for.
   */
  public KeptAnswers.@Nullable Answer find(
      List<WaitingMessage> group, State state, @Nullable LogSight sight, Passage passage) {
    PostgresSettings known = settingsIn(state, passage);
    if (known == null || sight == null || !sight.isFloorProved() || passage.owesToken()) {
      throw missing();
    }
    KeptAnswers.Question question = question(group, known);
    KeptAnswers.Answer answer = routing.kept.get(question, sight);
    if (answer == null) {
      // A transaction may hold a lock for which the other session's Parse waits.
      if (passage.isOpen()
          || !known.readsAsWeDo
          || !routing.kept.flights.isWorthWaitingFor(question, routing.nowNanos())) {
        throw missing();
      }
      return null;
    }
    lastAnswered = question;
    return answer;
  }

  private static RuntimeException missing() {
    return Reasons.because("no description of it is kept");
  }
}
