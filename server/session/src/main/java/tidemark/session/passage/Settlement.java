package tidemark.session.passage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Coverage;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.TransactionEffects;
import tidemark.session.base.RoutedSession;
import tidemark.session.state.State;
import tidemark.session.text.Phrase;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.uplink.Committed;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.wire.Output;

/**
 * What has come of a session's statements since PostgreSQL was last outside a transaction, and what
 * that makes of its token, its labels and its settings.
 */
final class Settlement {
  private static final int MAX_QUERIES = 64;

  /** The most that a transaction has done. It only ever moves down this list. */
  private enum Deed {
    /** Nothing but the {@link #queries}. */
    QUERIES,
    /** Something that may have written, but that is labelled as a read. */
    UNKNOWN,
    WRITE
  }

  final SentWrites writes = new SentWrites();
  final Presumptions presumptions;
  final OwnChanges ownChanges;
  private final RoutedSession client;
  private final LogHold logHold;

  /** Those that look harmless. */
  private final Set<Text> queries = new HashSet<>(0);

  private Deed deed = Deed.QUERIES;
  private boolean hasFailed;

  /** Whether anything has been rolled back, and with it perhaps what the site had set. */
  private boolean hasRolledBack;

  private boolean mayHaveCommitted;

  /** Whether a statement has been confirmed that may have left the session a setting or a lock. */
  private boolean hasConfirmedState;

  /** The token for the commit that the next reply tells of; 0 if it tells of none. */
  private long coveredToken;

  /** Covers the rows that have come from home, and have yet to go to the client; or 0. */
  private long seenToken;

  /** The commits that those rows' statements may have collided with. */
  private @Nullable Committed collided;

  Settlement(RoutedSession client) {
    this.client = client;
    logHold = new LogHold(client);
    presumptions = new Presumptions(client);
    ownChanges = new OwnChanges(client);
  }

  /** Whether all that has run is proved to have left the database as it was. */
  boolean isHarmless() {
    return deed == Deed.QUERIES && queries.stream().allMatch(presumptions::isHarmless);
  }

  /** Home tells of such state only as the transaction ends, so the site could not bring it back. */
  boolean hasConfirmedState() {
    return hasConfirmedState;
  }

  void onError() {
    hasFailed = true;
    hasRolledBack = true;
  }

  /** Takes a reply to a statement. A read's labels come before its first row. */
  void onReply(Text text, FramedMessage reply, Output out) {
    State state = client.state;
    Traits traits = text.traits();
    String tag = reply.type() == 'C' ? FramedMessage.string(reply.body()) : "";
    if (traits.reads && !traits.writes && isOfRows(traits, reply, tag)) {
      state.snapshot = State.NO_SNAPSHOT;
      state.source = State.POSTGRES;
      client.reporter.reportLabels(state, out);
    }
    // A write whose rows are fetched in parts has run before it has a tag.
    if (!tag.isEmpty() || reply.type() == 's' || reply.type() == 'V') {
      noteRun(text);
      hasConfirmedState |= traits.mayLeaveState();
    }
    mayHaveCommitted |= tag.startsWith("COMMIT") || tag.equals("CALL") || tag.equals("DO");
    if (tag.equals("ROLLBACK") && !mayHaveCommitted && traits.beginsWithEnd && traits.isInert) {
      deed = Deed.QUERIES;
      queries.clear();
    }
    if (tag.startsWith("SELECT") && (traits.reads || !traits.showsOurs)) {
      state.source = State.POSTGRES;
    } else if (tag.equals("COMMIT")) {
      hasFailed = false;
      state.stalenessAfterRollback = state.stalenessAfterCommit;
    } else if (tag.equals("ROLLBACK")) {
      onError();
      state.lowerStaleness(state.stalenessAfterRollback, false);
    } else if (tag.equals("DISCARD ALL")) {
      state.resetOwn(client.initial);
    }
  }

  void noteRun(Text text) {
    if (text.traits().writes) {
      deed = Deed.WRITE;
    } else if (deed == Deed.QUERIES && queries.add(text) && queries.size() > MAX_QUERIES) {
      deed = isHarmless() ? Deed.QUERIES : Deed.UNKNOWN;
      queries.clear();
    }
  }

  private boolean isOfRows(Traits traits, FramedMessage reply, String tag) {
    // Among other statements, a read must not replace the label of an earlier write's commit.
    return (traits.onlyReads || deed != Deed.WRITE)
        && (reply.type() == 'T' || reply.type() == 'D' || tag.startsWith("SELECT"));
  }

  void onCovered(long token) {
    coveredToken = token;
    // Nothing says yet what the transaction wrote.
    share(token, TransactionEffects.ANYTHING);
  }

  void onFailed(Note.Failed failed) {
    coveredToken = failed.token();
    client.state.mayHaveWritten = true;
    logHold.begin(
        writes.committed(failed.token(), failed.collisions().tables()),
        LogHold.ERROR_PATIENCE_NANOS);
  }

  void onSeen(Note.Seen seen) {
    seenToken = Math.max(seenToken, seen.token());
    if (seen.collisions().arePossible()) {
      Committed write = writes.committed(seen.token(), seen.collisions().tables());
      collided = collided == null ? write : collided.and(write);
    }
  }

  /** Rows are about to go to the client. Until then the role's readers need not wait for them. */
  void shareSeen() {
    if (seenToken != 0) {
      shareHere(seenToken);
      seenToken = 0;
    }
    if (collided != null) {
      share(collided);
      collided = null;
    }
  }

  /** Even a count, or the end of a wait for a lock, tells the application of others' commits. */
  void shareHere(long token) {
    client.admission.sharedToken().onSeen(token, client.routing.nowNanos());
  }

  /** Before each reply, in case a {@link Note.Covered} has come for it. */
  void cover(FramedMessage reply, Output out) {
    if (coveredToken == 0) {
      return;
    }
    State state = client.state;
    boolean isNotification = reply.type() == 'A';
    ownChanges.onIssued(coveredToken);
    if (reply.type() == 'C' && deed == Deed.WRITE) {
      state.snapshot = coveredToken;
    }
    coveredToken = 0;
    // While it waits for a notification, JDBC fails on a ParameterStatus.
    if (!isNotification) {
      client.reporter.reportLabels(state, out);
    }
  }

  /**
   * @param hasSetStaleness whether a statement's own words have set the staleness bound
   */
  void settle(Note.Settled settled, boolean hasSetStaleness, Output out) {
    State state = client.state;
    ownChanges.onIssued(settled.token());
    state.settledTs = Math.max(state.settledTs, settled.token());
    shareCommit(settled.coverage(), settled.doings(), state.replyWaitNanos);
    if (deed == Deed.WRITE && !hasFailed && settled.token() != 0) {
      state.snapshot = settled.token();
    }
    if (settled.settings() != null) {
      adopt(settled.settings(), hasSetStaleness, state);
    }
    client.reporter.reportLabels(state, out);
  }

  void share(long token, TransactionEffects doings) {
    shareCommit(Coverage.of(token), doings, 0);
  }

  private void shareCommit(Coverage coverage, TransactionEffects doings, long waitNanos) {
    long token = coverage.token();
    client.state.mayHaveWritten |= doings.mayHaveWritten();
    if (token == 0 || !doings.mayHaveWritten()) {
      shareHere(token);
    } else if (waitNanos == 0) {
      share(writes.committed(token, doings).by(coverage.xid()));
      // The commit follows all that its rows can tell of, and their own token would ask for more.
      seenToken = coverage.xid() == 0 ? seenToken : 0;
    } else {
      logHold.begin(writes.committed(token, doings), waitNanos);
    }
  }

  private void share(Committed write) {
    client.admission.sharedToken().share(write, client.routing.nowNanos());
  }

  /** Whether the next reply waits for the log. */
  boolean holdsReplies(Awaited<?> awaited) {
    Committed told = logHold.tryToEnd(awaited);
    if (told != null) {
      share(told);
    }
    return logHold.isHolding();
  }

  private void adopt(Map<String, String> found, boolean hasSetStaleness, State state) {
    Map<String, String> changed = new HashMap<>(found);
    String staleness = changed.get(State.STALENESS);
    changed.keySet().removeIf(name -> Phrase.isOwn(name) && !name.equals(Profile.ROLE_ID));
    if (!changed.equals(state.settings.changed)) {
      state.settings = new PostgresSettings(state.settings.profile, Map.copyOf(changed));
    }
    if (staleness != null) {
      State.Staleness bound = ownChanges.stalenessReadBack(staleness);
      // A routine may have left the connection with an earlier session's bound.
      if (hasRolledBack || !hasSetStaleness) {
        state.lowerStaleness(bound, false);
      } else {
        state.setStaleness(bound, false);
      }
    }
  }

  /** PostgreSQL is outside a transaction again. */
  void endTransaction() {
    client.state.endTransaction(!hasFailed);
    clear();
  }

  void clear() {
    deed = Deed.QUERIES;
    queries.clear();
    hasFailed = false;
    hasRolledBack = false;
    mayHaveCommitted = false;
    hasConfirmedState = false;
  }
}
