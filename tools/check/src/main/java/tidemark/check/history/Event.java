package tidemark.check.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.check.model.Statement;

/**
 * A line of a history. Fields that end in {@code Us} are microseconds since the start, on the one
 * elapsed-time clock that all clients share. Labels, tokens and {@code Ts} are the database's.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  String PASSED_THROUGH = "postgres";

  /** The first line. */
  record Start(int version, long seed, long unixMillis) implements Event {
    public static final int VERSION = 1;
  }

  /** A node that clients use. A database replica has the site {@link #DATABASE}. */
  record Node(String name, String site) implements Event {
    public static final String DATABASE = "db";
    public static final String HOME = "home";

    public boolean cache() {
      return !site.equals(DATABASE);
    }

    public boolean far() {
      return cache() && !site.equals(HOME);
    }
  }

  record Failure(String code, String message) {}

  /** Something that a client sent to a node. */
  sealed interface Request extends Event {
    String node();

    long sentUs();

    long answeredUs();

    @Nullable Failure failure();

    /** The SQLSTATE with which it failed, if it did. */
    default @Nullable String error() {
      Failure failure = failure();
      return failure == null ? null : failure.code();
    }
  }

  /**
   * A query outside a transaction, or before its first write.
   *
   * @param token the highest timestamp that the client had seen or handed in
   * @param freshAsOfUs it must reflect the writes confirmed before then
   * @param pinnedTs the label of the first read of its REPEATABLE READ transaction, or 0
   */
  record Read(
      String node,
      long sentUs,
      long answeredUs,
      Statement statement,
      long token,
      long freshAsOfUs,
      long pinnedTs,
      @Nullable Failure failure,
      long label,
      String source,
      List<List<Long>> rows)
      implements Request {
    public boolean answered() {
      return failure == null;
    }

    public boolean answeredInSite() {
      return answered() && !source.equals("home") && !passedThrough();
    }

    /** PostgreSQL answered it, so it has no label. */
    public boolean passedThrough() {
      return source.equals(PASSED_THROUGH);
    }
  }

  /** A statement of a transaction, with its answer if that arrived. */
  record Step(Statement statement, @Nullable List<List<Long>> rows) {}

  enum Outcome {
    COMMITTED,
    /** Succeeded, and changed no row: its label need not be a commit of its own. */
    NO_CHANGE,
    FAILED,
    UNKNOWN
  }

  /**
   * A transaction that writes.
   *
   * @param id what its receipt says
   * @param whole it was sent in one piece, and not a statement at a time
   * @param commitTs in front of PostgreSQL, the token that it returned
   * @param longestWaitUs the longest wait for any one answer
   */
  record Write(
      String node,
      long sentUs,
      long answeredUs,
      long id,
      boolean whole,
      List<Step> steps,
      long longestWaitUs,
      Outcome outcome,
      @Nullable Failure failure,
      long commitTs)
      implements Request {
    /** One with no receipt that has not committed this long after it was sent never will. */
    public static final long DOUBT_LIMIT_US = 20_000_000;

    public boolean committed() {
      return outcome == Outcome.COMMITTED;
    }
  }

  /**
   * A client's first confirmed write after one in doubt.
   *
   * @param sameSession false if it has connected again in between
   */
  record Followed(long doubtedId, long laterId, boolean sameSession) implements Event {}

  /**
   * Something was broken, and then mended.
   *
   * @param kind starts with {@code cut}, {@code slow}, {@code lag}, {@code stall} or {@code link}
   *     if the nodes kept running, so that they still owe their clients an answer in time
   * @param mendedUs when the mending began: recovery counts from here
   * @param overUs when the mending had been done
   */
  record Fault(String kind, List<String> nodes, long beganUs, long mendedUs, long overUs)
      implements Event {
    public boolean overlaps(long fromUs, long toUs) {
      return beganUs <= toUs && fromUs <= overUs;
    }

    /** Whether a transaction may be left open in PostgreSQL, with nobody to end it. */
    public boolean strandsLocks() {
      return kind.matches("(cut|pause|kill|power)\\b.*");
    }

    public boolean silences(String node) {
      return nodes.contains(node) && !kind.matches("(cut|slow|lag|stall|link)\\b.*");
    }
  }

  /**
   * A commit as PostgreSQL reports it: its position, and a statement for each changed row. Of those
   * that changed none, only heartbeats are recorded.
   */
  record Witnessed(long ts, List<Statement> changes) implements Event {
    public boolean isHeartbeat() {
      return changes.isEmpty();
    }
  }

  /** A client repeats this query without a token, which makes it easy to serve. */
  record Repeated(Statement query) implements Event {}

  /** A client has judged something by itself. {@code breach} says what was wrong, if anything. */
  record Observed(String node, long seenUs, Subject subject, @Nullable String breach)
      implements Event {
    public enum Subject {
      NEWS,
      STATE,
      POOL,
      REFUSAL
    }
  }

  /** A cache reported a new recovered watermark. */
  record Watermark(String node, long seenUs, long ts) implements Event {}
}
