package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.standby.Finding;
import tidemark.passthrough.standby.Inquiry;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.base.StandbyUse;
import tidemark.session.passage.Passage;
import tidemark.session.requests.Fetch;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.verdicts.PostgresSettings;

/**
 * A session's way to the site's standby, for a group that the site cannot answer by itself. It
 * keeps the standby's answers while the group's {@link StandbyRun} is made again and again, and the
 * transaction that the standby holds for the session.
 */
public final class StandbyRoute {
  /** Each has its group run once more. */
  private static final int MAX_INQUIRIES = 64;

  /** Why the site has not answered a group by itself. */
  private record Cause(SqlException reason, @Nullable Text culprit) {}

  private final RoutedSession client;
  private final Routing routing;
  private final Passage passage;

  @Nullable StandbyTransaction transaction;

  // Of the last rows that the client has had from the standby.
  long lastTokenTs;
  long lastLineage;

  private long unsentBytes;

  // Of the group at the front.
  private final List<Fetch<Finding>> inquiries = new ArrayList<>(0);
  private @Nullable Cause cause;
  private @Nullable SqlException whyNot;
  private long spentNanos;

  /** When the inquiry that is under way was sent; 0 if there is none. */
  private long askedNanos;

  /** Those of the last inquiry, which earlier statements of the group may have changed. */
  private @Nullable PostgresSettings askedUnder;

  public StandbyRoute(RoutedSession client, Passage passage) {
    this.client = client;
    routing = client.routing;
    this.passage = passage;
  }

  /** Whether the standby has its transaction's snapshot, so that PostgreSQL may run none of it. */
  public boolean holdsTransaction() {
    return transaction != null && transaction.isBinding;
  }

  /** Throws, in the place of a run, if the site is already known not to answer the group alone. */
  public void requireUnneeded(LocalRun run, List<WaitingMessage> group) {
    if (cause != null) {
      run.current = cause.culprit;
      throw cause.reason;
    } else if (holdsTransaction() && isUnfinished(group)) {
      throw because("its pipeline is too long");
    }
  }

  /** Whether the standby has been asked for the group at the front. */
  public boolean isAsked() {
    return !inquiries.isEmpty();
  }

  /** The time that the standby has taken over that group, which is no wait for the site. */
  public long spentNanos() {
    return spentNanos + runningNanos();
  }

  /** The time that the inquiry which is under way has taken; 0 if there is none. */
  public long runningNanos() {
    return askedNanos == 0 ? 0 : routing.nowNanos() - askedNanos;
  }

  /** The settings of the statement that the group at the front has come to. */
  public PostgresSettings settings() {
    return Objects.requireNonNullElse(askedUnder, client.state.settings);
  }

  /** A run that answers the group or waits. Null if the group is to be passed through. */
  public @Nullable LocalRun attempt(
      LocalRun failed, SqlException reason, List<WaitingMessage> group, Supplier<LocalRun> runs) {
    whyNot = null;
    if (routing.standby != null && isWorthTrying(failed, group)) {
      cause = new Cause(reason, failed.current);
      LocalRun run = runs.get();
      StandbyRun standbyRun = run.consulting(this);
      try {
        run.run(group);
        standbyRun.finish(group);
        return run;
      } catch (SqlException refusal) {
        whyNot = refusal;
      } catch (SessionStatements.Refusal refusal) {
        whyNot = refusal.error;
      }
    }
    if (transaction == null || !transaction.isBinding || beginsWithEnd(group)) {
      return null;
    }
    LocalRun run = runs.get();
    run.refuse(errorIn(transaction, Objects.requireNonNullElse(whyNot, reason), group), group);
    return run;
  }

  private boolean isWorthTrying(LocalRun failed, List<WaitingMessage> group) {
    return failed.current != null
        && failed.current.traits().reads
        && (holdsTransaction() || !failed.reads.hasFallenBack)
        && client.state.settings.readsAsWeDo
        && !isUnfinished(group)
        && textsOf(group).stream().allMatch(text -> text.traits().hasNoWrite);
  }

  private boolean isUnfinished(List<WaitingMessage> group) {
    return !group.getLast().endsGroup() && !client.state.skipsToSync;
  }

  private List<Text> textsOf(List<WaitingMessage> group) {
    return WaitingMessage.textsOf(group, passage::textOf);
  }

  /** None if the group runs nothing. */
  private List<Text> textsUpToFirstRun(List<WaitingMessage> group) {
    int end = 1 + (int) group.stream().takeWhile(each -> "QE".indexOf(each.type) < 0).count();
    return end > group.size() ? List.of() : textsOf(group.subList(0, end));
  }

  /** Whether all that PostgreSQL would run of the transaction is its end. */
  private boolean beginsWithEnd(List<WaitingMessage> group) {
    List<Text> first = textsUpToFirstRun(group);
    return !first.isEmpty() && first.stream().allMatch(text -> text.traits().beginsWithEnd);
  }

  private SqlException errorIn(
      StandbyTransaction held, SqlException reason, List<WaitingMessage> group) {
    List<Text> texts = textsOf(group);
    if (client.state.status == 'E' && texts.stream().noneMatch(text -> text.traits().rollsBack)) {
      return State.aborted();
    }
    List<Text> run = textsUpToFirstRun(group);
    Traits first = run.size() == 1 ? run.getFirst().traits() : null;
    // A query's words may only look like a write, so its retry asks PostgreSQL.
    if (first != null && first.writes && first.onlyMutates && first.statementCount() == 1) {
      return new SqlException("25006", "cannot write in a read-only transaction");
    }
    if (reason.is(SqlState.READ_REFUSED)) {
      use().shunRetry(held.opening);
    } else {
      use().shun(held.opening);
    }
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the site's standby has this transaction's snapshot, and cannot go on: %s; run it again"
            .formatted(reason.getMessage()));
  }

  /** Adds to why the site does not answer a group why the standby does not either. */
  public SqlException explain(SqlException reason) {
    return whyNot == null || reason.getMessage().contains(whyNot.getMessage())
        ? reason
        : new SqlException(
            reason.state(),
            reason.getMessage() + "; the standby does not answer, as " + whyNot.getMessage());
  }

  /** The group at the front has been answered in the site, or else passed through. */
  public void onGroupGone() {
    forgetGroup();
    if (transaction != null && transaction.isThatOf(client.state) && !passage.isOpen()) {
      transaction.isBinding = true;
    } else {
      replaceTransaction(null);
    }
  }

  /** Counts bytes that the client has yet to be sent, or takes back those that it has been. */
  void owe(long bytes) {
    if (bytes != 0) {
      unsentBytes += bytes;
      use().unsentBytes.addAndGet(bytes);
    }
  }

  public void close() {
    owe(-unsentBytes);
    forgetGroup();
    replaceTransaction(null);
  }

  private void forgetGroup() {
    if (cause != null) {
      inquiries.forEach(Fetch::abandon);
      inquiries.clear();
      cause = null;
      spentNanos = 0;
      askedNanos = 0;
      askedUnder = null;
    }
  }

  void replaceTransaction(@Nullable StandbyTransaction next) {
    if (transaction != null) {
      transaction.there.end();
    }
    transaction = next;
  }

  StandbyUse use() {
    return Objects.requireNonNull(routing.standby);
  }

  /** What an earlier run of the group has asked at this point; null if none has come so far. */
  @Nullable Fetch<Finding> inquiry(int index) {
    return index < inquiries.size() ? inquiries.get(index) : null;
  }

  /**
   * Sends the group's next inquiry.
   *
   * @param within null for a query with a snapshot of its own
   */
  void send(
      Inquiry inquiry,
      PostgresSettings settings,
      @Nullable StandbyTransaction within,
      Fetch<Finding> fetch) {
    if (inquiries.size() == MAX_INQUIRIES) {
      throw because("its pipeline has too many queries");
    }
    inquiries.add(fetch);
    askedUnder = settings;
    askedNanos = routing.nowNanos() | 1;
    var _ = fetch.isDoneOr(client.wake);
    Reply<Finding> reply =
        Reply.of(
            finding -> onLoop(fetch, () -> fetch.succeed(finding)),
            reason -> onLoop(fetch, () -> fetch.fail(reason)),
            fetch::isWanted);
    if (within == null) {
      use().standby.ask(inquiry, reply);
    } else {
      within.there.ask(inquiry, reply);
    }
  }

  private void onLoop(Fetch<Finding> fetch, Runnable outcome) {
    routing.loop.execute(
        () -> {
          if (fetch.isWanted()) {
            spentNanos = spentNanos();
            askedNanos = 0;
            outcome.run();
          }
        });
  }
}
