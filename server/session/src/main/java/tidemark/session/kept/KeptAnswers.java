package tidemark.session.kept;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.origin.LogSight;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.footprint.Footprint;

/**
 * PostgreSQL's own replies to queries that the site cannot run, within a budget. A {@code Recorder}
 * puts them in, and {@code Recall} answers from them. Thread-safe.
 *
 * <p>A reply has no label, as PostgreSQL's snapshots do not follow the order of commits. But its
 * snapshot had every commit that the site had heard of before it asked, and none beyond the token
 * that came back. If the log shows no change to what it read from the first of those times to
 * beyond the second, every state in between gives the same reply.
 */
public final class KeptAnswers {
  private static final int MAX_ANSWER_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 320;

  /** What a reply answers. */
  public enum Part {
    QUERY,
    PARSE,
    STATEMENT_DESCRIPTION,
    /** Of any query, for {@code Descriptions}. */
    PARSE_AND_DESCRIPTION,
    PARSE_ALONE,
    PORTAL_DESCRIPTION,
    EXECUTE;

    public boolean hasRows() {
      return this == QUERY || this == EXECUTE;
    }
  }

  /**
   * All that a client and its session put into a reply.
   *
   * @param settings as {@link PostgresSettings#bearingOnAnswers} gives them, with the role
   * @param resultType what PostgreSQL has checked the statement's against, or 0
   * @param values the end of a Bind: its formats and values
   */
  public record Question(
      Part part,
      String settings,
      String query,
      @Nullable List<Integer> types,
      long resultType,
      ByteBuffer values) {
    private static final ByteBuffer NO_VALUES = ByteBuffer.allocate(0);

    public static Question of(
        Part part,
        PostgresSettings settings,
        Footprint footprint,
        @Nullable RoutedStatement statement,
        @Nullable WaitingMessage bind) {
      ByteBuffer values = NO_VALUES;
      if (bind != null) {
        values = bind.message.body().position(bind.valuesStart);
      }
      return new Question(
          part,
          settings.bearingOnAnswers(),
          footprint.query(),
          statement == null ? null : statement.types(),
          statement == null ? 0 : statement.resultType,
          values);
    }

    /** As it would be now that the client may have been told more of its statement. */
    public Question later(RoutedStatement statement) {
      return new Question(part, settings, query, statement.types(), statement.resultType, values);
    }
  }

  /**
   * Messages of PostgreSQL's.
   *
   * @param sinceTs its snapshot had every commit up to this
   * @param tokenTs and none beyond this
   */
  public record Answer(
      byte[] messages,
      int rows,
      Dependencies dependencies,
      UUID history,
      long sinceTs,
      long tokenTs) {
    /** Each of its messages. */
    public List<FramedMessage> split() {
      List<FramedMessage> all = new ArrayList<>();
      for (ByteBuffer rest = ByteBuffer.wrap(messages); rest.hasRemaining(); ) {
        byte[] bytes = new byte[1 + rest.getInt(rest.position() + 1)];
        rest.get(bytes);
        all.add(new FramedMessage((char) bytes[0], bytes, true, true));
      }
      return all;
    }

    /** As far as the log has come, which may be short of its token. */
    public boolean holdsIn(LogSight sight) {
      return history.equals(sight.history()) && dependencies.areUntouchedIn(sight, sinceTs);
    }

    /**
     * Where an answer that {@linkplain #holdsIn holds} is known to be right: at the read's floor if
     * the early changes carry it there, and otherwise at the end of the log.
     */
    public long provenTs(LogSight sight) {
      return tokenTs <= sight.closedTs() && dependencies.areUntouchedEarlyIn(sight)
          ? sight.floorTs()
          : sight.closedTs();
    }
  }

  public final int maxAnswerBytes;
  public final LongAdder hits;
  public final Flights flights = new Flights();
  private final Cache<Question, Answer> answers;

  public KeptAnswers(long budgetBytes, Metrics metrics) {
    maxAnswerBytes = Math.clamp(budgetBytes / 8, 0, MAX_ANSWER_BYTES);
    answers =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(budgetBytes)
            .weigher(KeptAnswers::weigh)
            .build();
    hits =
        metrics.counter(
            "tidemark_kept_answer_reads_total",
            "Reads answered with a kept answer of PostgreSQL's");
    metrics.gauge(
        "tidemark_kept_answer_bytes",
        "Memory that kept answers of PostgreSQL's take",
        () -> (double) answers.policy().eviction().orElseThrow().weightedSize().orElseThrow());
  }

  static int weigh(Question question, Answer answer) {
    return ENTRY_BYTES
        + question.settings.length()
        + 2 * question.query.length()
        + question.values.capacity()
        + answer.dependencies.bytes()
        + answer.messages.length;
  }

  /** Null if there is none, or if the log has shown that it may be out of date. */
  public @Nullable Answer get(Question question, LogSight sight) {
    Answer answer = answers.getIfPresent(question);
    if (answer != null && !answer.holdsIn(sight)) {
      answers.asMap().remove(question, answer);
      return null;
    }
    return answer;
  }

  public void remove(Question question) {
    answers.invalidate(question);
  }

  /** One that still holds stays, since the log has further to go before a newer one can be used. */
  public void put(Question question, Answer answer, LogSight sight) {
    if (answer.holdsIn(sight) && get(question, sight) == null) {
      answers.put(question, answer);
    }
  }
}
