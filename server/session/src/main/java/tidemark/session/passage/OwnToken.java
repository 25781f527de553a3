package tidemark.session.passage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.origin.LogSight;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.Routing;
import tidemark.session.state.State;
import tidemark.session.text.Text;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.footprint.Footprint;

/**
 * The token of the first rows of a transaction that has one snapshot. It covers all that the
 * transaction can read, so the session keeps it. But it is read after the snapshot was taken, so a
 * query may hand it back only if the log shows that the query misses nothing in between. See
 * journal/bug-token-newer-than-snapshot.md.
 */
final class OwnToken {
  private static final long LOG_PATIENCE_NANOS = 500 * Scheduler.MILLIS;

  private final Routing routing;

  /** 0 until its first rows have come. */
  private long token;

  private long cameNanos;

  /** The snapshot has every commit up to this; 0 if that is not known. */
  private long floorTs;

  /** Whether nothing at all was committed in between; null until the log has reached the token. */
  private @Nullable Boolean wasQuiet;

  /** Null once a statement may have changed them, or what a name means. */
  private @Nullable PostgresSettings settings;

  private boolean hasGivenRow;
  private boolean hasDeclaredCursor;

  OwnToken(Routing routing) {
    this.routing = routing;
  }

  void begin(@Nullable PostgresSettings known) {
    token = 0;
    floorTs = 0;
    wasQuiet = null;
    settings = known;
    hasDeclaredCursor = false;
  }

  boolean isKnown() {
    return token != 0;
  }

  boolean is(long given) {
    return given == token && isKnown();
  }

  void onFloor(long ts) {
    floorTs = floorTs == 0 ? ts : floorTs;
  }

  /**
   * Takes each reply to the transaction, with the session's token as home has raised it by then.
   */
  void onReply(FramedMessage reply, long sessionsToken) {
    if (reply.type() == 'C' && token == 0) {
      String tag = FramedMessage.string(reply.body());
      hasDeclaredCursor |= tag.equals("DECLARE CURSOR");
      // Home gives a token even for a query that has found no row. An older cursor takes no
      // snapshot.
      if (tag.equals("SELECT 0")
          || (hasGivenRow && tag.matches("(SELECT|INSERT|UPDATE|DELETE|MERGE|COPY|EXPLAIN).*"))
          || (hasGivenRow && hasDeclaredCursor && tag.startsWith("FETCH"))) {
        token = sessionsToken;
        cameNanos = routing.nowNanos();
      }
    }
    hasGivenRow =
        reply.type() == 'D' || (hasGivenRow && reply.type() == 'c') || reply.type() == 'd';
  }

  /** Looks at the log, and gives whether it is worth looking again in a moment. */
  boolean awaitsLog() {
    if (token == 0 || floorTs == 0 || wasQuiet != null) {
      return false;
    }
    LogSight sight = sight();
    if (sight != null && sight.closedTs() >= token) {
      wasQuiet = sight.isQuietSince(floorTs);
      return false;
    }
    return routing.nowNanos() - cameNanos < LOG_PATIENCE_NANOS;
  }

  void onRun(Text text, boolean isSurelyOne) {
    boolean keepsMeanings =
        text.traits().isInert ? text.traits().keepsMeanings : isSurelyOne && tablesOf(text) != null;
    settings = keepsMeanings ? settings : null;
  }

  /** A write is no read, and PostgreSQL itself fails one that meets a later version of its row. */
  boolean allows(long given, Text text) {
    if (!is(given) || text.traits().onlyMutates) {
      return is(given);
    }
    var _ = awaitsLog();
    if (wasQuiet == null || wasQuiet) {
      return wasQuiet != null;
    }
    List<Integer> tables = tablesOf(text);
    LogSight sight = sight();
    return tables != null && sight != null && sight.isUntouchedSince(tables, floorTs);
  }

  /** Null unless it is a query that depends on mirrored tables alone. */
  private @Nullable List<Integer> tablesOf(Text text) {
    LogSight sight = sight();
    Footprint footprint =
        settings == null || sight == null
            ? null
            : routing.footprints.on(text, settings, sight.catalog()).footprint();
    return footprint == null ? null : footprint.tables();
  }

  private @Nullable LogSight sight() {
    return routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos());
  }
}
