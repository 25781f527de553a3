package tidemark.session.passage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.origin.LogSight;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.Routing;
import tidemark.session.kept.Dependencies;
import tidemark.session.kept.KeptAnswers;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.text.WriteGuess;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.footprint.Footprint;

/**
 * Spares a session the trip in which it has a statement described before it sends the values. Many
 * drivers make that trip for every query, and some for all their statements when they connect.
 * PostgreSQL's description is kept among the {@link KeptAnswers}, and holds until the log tells of
 * any change to its catalog.
 */
public final class Descriptions {
  private static final ByteBuffer NO_VALUES = ByteBuffer.allocate(0);

  /** Only this tells of a change to the columns of a relation that is not mirrored. */
  private static final List<Integer> ANY_RELATION = List.of(Footprint.NEW_RELATIONS);

  private record Asked(
      KeptAnswers.Question question,
      boolean isKept,
      boolean hasColumns,
      LogSight sight,
      ByteWriter replies) {}

  private final Routing routing;

  private final ArrayDeque<Asked> asked = new ArrayDeque<>();

  /** What the latest group was given. */
  private final ArrayDeque<KeptAnswers.Question> lastAnswered = new ArrayDeque<>();

  Descriptions(Routing routing) {
    this.routing = routing;
  }

  /** Whether a group only prepares statements, among them one that {@link #isKept}. */
  public boolean isAskedBy(List<WaitingMessage> group) {
    return partsOf(group).stream().anyMatch(this::isKept);
  }

  /**
   * Each Parse with its Describe if it has one; none if the group has anything else but its end.
   */
  public static List<List<WaitingMessage>> partsOf(List<WaitingMessage> group) {
    if (group.getFirst().type != 'P' || "SH".indexOf(group.getLast().type) < 0) {
      return List.of();
    }
    List<List<WaitingMessage>> parts = new ArrayList<>();
    for (int at = 0; at < group.size() - 1; at += parts.getLast().size()) {
      WaitingMessage parse = group.get(at);
      if (parse.type != 'P') {
        return List.of();
      }
      WaitingMessage next = group.get(at + 1);
      boolean describesIt =
          next.type == 'D' && !next.isOfPortal && next.statement.equals(parse.statement);
      parts.add(group.subList(at, at + (describesIt ? 2 : 1)));
    }
    return parts;
  }

  /**
   * Whether a part is of a query that seems to only read, or of a write that it does not describe.
   * A description may be as stale as a read, and a driver fits its values to the types in it, so a
   * write could store one that was cut to a column's old type.
   */
  public boolean isKept(List<WaitingMessage> part) {
    Traits traits = part.getFirst().text().traits();
    return traits.isData
        && !traits.namesOurs
        && (!hasColumns(part) || WriteGuess.isUnlikely(part.getFirst().text(), routing.origin()));
  }

  private static boolean hasColumns(List<WaitingMessage> part) {
    return part.size() > 1 || Outbound.keepsResultType(part.getFirst());
  }

  private static KeptAnswers.Question question(
      List<WaitingMessage> part, PostgresSettings settings) {
    Text text = part.getFirst().text();
    return new KeptAnswers.Question(
        part.size() == 1 ? KeptAnswers.Part.PARSE_ALONE : KeptAnswers.Part.PARSE_AND_DESCRIPTION,
        settings.bearingOnAnswers(),
        text.sql,
        text.declaredTypes,
        // The answer to a named statement's Parse is kept with its columns.
        part.size() == 1 && Outbound.keepsResultType(part.getFirst()) ? 1 : 0,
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
    asked.clear();
    if (known != null && known.readsAsWeDo && isAskedBy(group)) {
      LogSight sight = routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos());
      if (sight != null) {
        for (List<WaitingMessage> part : partsOf(group)) {

          asked.add(
              new Asked(
                  question(part, known), isKept(part), hasColumns(part), sight, new ByteWriter()));
        }
      }
    }
  }

  void onReply(FramedMessage reply) {
    if (reply.type() == 'E' && !lastAnswered.isEmpty() && reply.field('C').matches("0A000|42...")) {
      // A trigger may have changed a table in a transaction that was then rolled back.
      lastAnswered.forEach(routing.kept::remove);
      lastAnswered.clear();
    }
    Asked current = asked.peek();
    if (current == null) {
      return;
    }
    String lastReplies = current.hasColumns ? "Tn" : "1";
    boolean isWhole = lastReplies.indexOf(reply.type()) >= 0;
    current.replies.raw(reply.bytes());
    if (isWhole && asked.remove().isKept) {
      keep(current.question, current.replies.toBytes(), current.sight, current.sight.closedTs());
    } else if (!isWhole && reply.type() != '1' && reply.type() != 't') {
      asked.forEach(each -> routing.kept.flights.onFailed(each.question, routing.nowNanos()));
      asked.clear();
    }
  }

  /** Keeps what the site's standby has said to a part, with all up to a timestamp at hand. */
  public void keep(
      List<WaitingMessage> part, PostgresSettings settings, byte[] replies, long sinceTs) {
    LogSight sight = routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos());
    if (sight != null && isKept(part)) {
      byte[] wanted =
          hasColumns(part) ? replies : Arrays.copyOf(replies, FramedMessage.HEADER_BYTES);
      keep(question(part, settings), wanted, sight, sinceTs);
    }
  }

  private void keep(KeptAnswers.Question question, byte[] replies, LogSight sight, long sinceTs) {
    routing.kept.put(
        question,
        new KeptAnswers.Answer(
            replies, 0, Dependencies.on(ANY_RELATION), sight.history(), sinceTs, sight.closedTs()),
        sight);
    routing.kept.flights.onAnswered(question);
  }

  /**
   * What answers a part that {@link #isKept} accepts. Null if another session is asking PostgreSQL
   * just now. Throws if there is nothing to wait for.
   */
  public KeptAnswers.@Nullable Answer find(
      List<WaitingMessage> part, State state, @Nullable LogSight sight, Passage passage) {
    PostgresSettings known = settingsIn(state, passage);
    if (known == null || sight == null || !sight.isFloorProved() || passage.owesToken()) {
      throw missing();
    }
    KeptAnswers.Question question = question(part, known);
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
    lastAnswered.add(question);
    return answer;
  }

  /** Call it before a group's parts are looked for. */
  public void beginGroup() {
    lastAnswered.clear();
  }

  private static RuntimeException missing() {
    return Reasons.because("no description of it is kept");
  }
}
