package tidemark.gateway.protocol;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;

/**
 * Where a connection's transaction will stand once all that has been sent has succeeded. PostgreSQL
 * tells that only at the end of a group, so within one this follows the statements' verbs.
 */
final class PredictedStatus {
  /** So much of a statement shows in {@code pg_stat_activity}, unless that is set otherwise. */
  static final int SHOWN_CHARS = 1_024;

  private static final int MAX_PORTALS = 1_000;

  private record Prepared(Verb verb, String text) {
    /** One of SQL's own holds a query. */
    static final Prepared UNKNOWN = new Prepared(Verb.QUERY, "");
  }

  /** What kind of transaction is open. */
  enum Standing {
    /** Nothing has been bound or run in it, so a Sync would end nothing that a client could see. */
    NONE,
    /** A portal has been bound, and has yet to run as the transaction's first statement. */
    BOUND,
    /** The next Sync commits it. */
    IMPLICIT,
    BLOCK,
    FAILED_BLOCK
  }

  private final Map<String, Prepared> statements = new HashMap<>(2);
  private final Map<String, Prepared> portals = new HashMap<>(2);
  private Standing standing = Standing.NONE;

  Standing standing() {
    return standing;
  }

  boolean isInBlock() {
    return standing == Standing.BLOCK || standing == Standing.FAILED_BLOCK;
  }

  /** Whether the next statement would have its transaction to itself. */
  boolean isAtStart() {
    return standing == Standing.NONE || standing == Standing.BOUND;
  }

  /** Says what a statement that is next lets the probe run before it. */
  Probe.Approach approachTo(Verb verb) {
    boolean isAtEase =
        switch (standing) {
          case NONE, BOUND -> verb == Verb.WRITE || verb == Verb.COPY;
          // One that has to run alone ends its transaction, so another may follow it.
          case IMPLICIT -> verb.mayChangeRows();
          case BLOCK -> verb.mayWrite();
          case FAILED_BLOCK -> false;
        };
    return isAtEase ? Probe.Approach.IN_PLACE : Probe.Approach.APART;
  }

  void onPrepare(Note.Prepare prepare) {
    ByteBuffer body = ByteBuffer.wrap(prepare.parse()).position(FramedMessage.HEADER_BYTES);
    String name = FramedMessage.string(body);
    String sql = FramedMessage.string(body);
    statements.put(
        name,
        new Prepared(Script.verbOf(sql), sql.substring(0, Math.min(sql.length(), SHOWN_CHARS))));
  }

  /** That of a Bind's statement, or of an Execute's portal. */
  Verb verbOf(FramedMessage message) {
    return find(message).verb;
  }

  /** The start of the same statement. */
  String textOf(FramedMessage message) {
    return find(message).text;
  }

  private Prepared find(FramedMessage message) {
    ByteBuffer body = message.body();
    String portal = FramedMessage.string(body);
    return message.type() == 'B'
        ? statements.getOrDefault(FramedMessage.string(body), Prepared.UNKNOWN)
        : portals.getOrDefault(portal, Prepared.UNKNOWN);
  }

  void onBind(FramedMessage bind) {
    if (portals.size() >= MAX_PORTALS) {
      portals.values().removeIf(portal -> !portal.verb.commits());
    }
    if (portals.size() < MAX_PORTALS) {
      portals.put(FramedMessage.string(bind.body()), find(bind));
    }
    standing = standing == Standing.NONE ? Standing.BOUND : standing;
  }

  void onRun(Verb verb) {
    if (verb.leavesBlock(isInBlock())) {
      standing = Standing.BLOCK;
    } else {
      standing = verb.endsTransaction() ? Standing.NONE : Standing.IMPLICIT;
    }
  }

  /** Takes the status in a ReadyForQuery. */
  void onStatus(char status) {
    standing =
        switch (status) {
          case 'T' -> Standing.BLOCK;
          case 'E' -> Standing.FAILED_BLOCK;
          default -> Standing.NONE;
        };
    if (standing == Standing.NONE) {
      portals.clear();
    }
  }

  /** The site says what a name stands for in each group that uses it. */
  void onGroupEnd() {
    statements.clear();
  }
}
