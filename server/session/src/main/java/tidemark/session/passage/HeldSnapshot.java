package tidemark.session.passage;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.ExportedSnapshots.Floor;
import tidemark.session.base.Routing;
import tidemark.session.state.State;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.sql.catalog.Origin;

/**
 * Knows which tokens the one snapshot of a transaction in PostgreSQL is sure to cover: those that
 * the site had before it sent the first statement that could take it, and perhaps its {@link
 * OwnToken}. It goes by the statements' words, and errs towards a snapshot that is older.
 */
final class HeldSnapshot {
  /** Whether a statement would read from a snapshot that lacks what the client has asked for. */
  enum Lag {
    NONE,
    SURE,
    /** Only PostgreSQL knows whether its transaction has one snapshot. */
    ABOVE_READ_COMMITTED
  }

  // Each matches a whole text, which may begin its transaction too.
  private static final String OPENING = "(?i)\\s*+(?:(?:begin|start)[a-z,\\s]*+;\\s*+)?+";
  private static final Pattern EXPORT =
      Pattern.compile(OPENING + "select\\s++(pg_catalog\\.)?+pg_export_snapshot\\(\\)[;\\s]*+");
  private static final Pattern IMPORT =
      Pattern.compile(OPENING + "set\\s++transaction\\s++snapshot\\s*+'([-\\w]++)'[;\\s]*+");

  private static final String EXPORTER = "pg_export_snapshot";

  final OwnToken own;
  private final Routing routing;
  private Floor ofSending = Floor.NONE;

  /** Null while no snapshot can have been taken. */
  private @Nullable Floor taken;

  /** The first since PostgreSQL was last idle. */
  private @Nullable Floor oldest;

  private boolean mayBeOne;
  private boolean mayBeOneByDefault;

  // Of the first transaction since PostgreSQL was last idle.
  private boolean beganAsOne;
  private boolean isSurelyOne;
  private boolean mayHaveEnded;

  HeldSnapshot(Routing routing) {
    this.routing = routing;
    own = new OwnToken(routing);
  }

  /** Before a session with nothing under way in PostgreSQL sends its next group. */
  void begin(State state, boolean hasTemporaries) {
    mayBeOneByDefault = !state.settings.isolation.startsWith("read ");
    mayBeOne = state.status == 'I' ? mayBeOneByDefault : !state.isolation.startsWith("read ");
    taken = null;
    oldest = null;
    isSurelyOne = mayBeOne;
    beganAsOne = mayBeOne;
    mayHaveEnded = false;
    own.begin(hasTemporaries ? null : state.settings);
  }

  /** Once the tokens in the messages that are about to be sent have been taken. */
  void onSend(long token, long nowNanos) {
    ofSending = new Floor(token, nowNanos);
  }

  /** PostgreSQL takes its snapshot as early as a Parse. */
  void onPrepared(Traits traits) {
    if (traits.takesSnapshot) {
      onTaken();
    }
  }

  /** Something is being sent that may take it, be that the client's or ours. */
  void onTaken() {
    if (taken == null) {
      taken = ofSending;
      oldest = oldest == null ? taken : oldest;
    }
  }

  /** Takes the next statement that is to run. */
  Lag onRun(Text text, State state) {
    Traits traits = text.traits();
    if (traits.importsSnapshot) {
      // It may be of any age, unless this node has seen it exported.
      Matcher named = IMPORT.matcher(text.sql);
      taken =
          oldest == null && named.matches() ? routing.exported.floorOf(named.group(1)) : Floor.NONE;
      oldest = taken;
      mayHaveEnded = true;
    }
    mayBeOne |= traits.raisesIsolation || traits.mayHideStatements;
    // Any routine or trigger can change the default.
    mayBeOneByDefault |= !traits.isInert || !traits.keepsMeanings;
    isSurelyOne =
        (isSurelyOne || (traits.setsHighIsolation && taken == null)) && !traits.setsOtherIsolation;
    Lag lag = Lag.NONE;
    if (mayBeOne && !traits.isInert && !traits.beginsWithEnd && isBehind(text, state)) {
      lag = isSurelyOne() ? Lag.SURE : Lag.ABOVE_READ_COMMITTED;
    }
    if (lag != Lag.SURE) {
      mayHaveEnded |= traits.mayHideStatements;
      if (traits.endsTransaction && !traits.mayHideStatements) {
        onEnd();
      }
      onPrepared(traits);
      own.onRun(text, isSurelyOne());
    }
    return lag;
  }

  /** Takes a reply to a statement, which may name a snapshot that it has exported. */
  void onReply(Text text, FramedMessage reply) {
    if (reply.type() != 'D' || oldest == null || !text.traits().routines.contains(EXPORTER)) {
      return;
    }
    Matcher call = EXPORT.matcher(text.sql);
    Origin origin = routing.origin();
    boolean isBuiltIn =
        call.matches()
            && (call.group(1) != null
                || (origin != null && !origin.definitions().routines().containsKey(EXPORTER)));
    String name = isBuiltIn && reply.isLast() ? reply.values().getFirst() : null;
    if (name != null) {
      routing.exported.add(name, oldest);
    }
  }

  private boolean isBehind(Text text, State state) {
    long sinceNanos = state.staleness.sinceNanos();
    return taken != null
        && ((sinceNanos != 0 && (taken.nanos() == 0 || sinceNanos - taken.nanos() > 0))
            || (state.givenToken > taken.token()
                && !(isSurelyOne() && own.allows(state.givenToken, text))));
  }

  boolean isSurelyOne() {
    return isSurelyOne && !mayHaveEnded;
  }

  /** Whether nothing that the transaction reads from now on needs a later token. */
  boolean keepsToken() {
    return own.isKnown() && isSurelyOne();
  }

  /** PostgreSQL is outside a transaction, as it is too if a {@code BEGIN} was skipped. */
  void onIdle() {
    mayHaveEnded = true;
  }

  void onEnd() {
    mayHaveEnded = true;
    mayBeOne |= mayBeOneByDefault;
    taken = null;
  }

  /**
   * The error may have had an end or a level skipped, and a savepoint can bring that transaction
   * back.
   */
  void onFailed() {
    taken = oldest;
    isSurelyOne &= beganAsOne || own.isKnown();
  }
}
