package tidemark.builtin.session;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.RowStream;
import tidemark.origin.Write;
import tidemark.results.Source;
import tidemark.session.queries.Place;
import tidemark.session.requests.LaterRows;
import tidemark.session.requests.Pending;
import tidemark.session.text.SentCommand;
import tidemark.sql.Call;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Signature;

/**
 * A session's reads outside a writing transaction.
 *
 * <p>While one read waits, those behind it in the script are issued too. An early answer counts
 * only if it is known to be at or above the token when its turn comes, be it rows or an error;
 * otherwise the read is issued again. So answers keep their order, and labels never go back on a
 * connection.
 */
final class Reader {
  private static final int MAX_READS_AHEAD = 64;

  private static final long MAX_REMEMBERED_BYTES = 8 << 20;

  private final StatementContext scope;
  private final WaitClock clock;
  private final Runnable wake;
  private final List<Write.EarlierRead> remembered = new ArrayList<>();
  private long rememberedBytes;
  private long pinnedTs;

  /** When the session had last asked for all that is saved, as of that snapshot. */
  private long pinnedSinceNanos;

  private @Nullable UUID pinnedHistory;
  private long earlyBytes;

  /** Rises when every read so far is given up. Other threads look at it. */
  private volatile int era;

  /** The reads whose later rows may still be asked for. */
  private final List<Attempt> unfinished = new ArrayList<>(0);

  /** One request for a read. */
  final class Attempt extends Pending<ReadResult> {
    private final Read read;
    private boolean early;
    private boolean dropped;
    private int chargedBytes;
    private final int issuedEra = era;

    private Attempt(Read read, boolean early) {
      this.read = read;
      this.early = early;
    }

    @Override
    public void succeed(ReadResult result) {
      int bytes = early ? result.rows().bytes().length : 0;
      dropped = bytes > MAX_EARLY_BYTES || (early && result.rest() != null);
      if (dropped) {
        abandon();
      } else {
        chargedBytes = bytes;
        earlyBytes += bytes;
        super.succeed(result);
      }
    }

    @Override
    public boolean isWanted() {
      return super.isWanted() && issuedEra == era;
    }

    private void claim() {
      early = false;
      earlyBytes = Math.max(0, earlyBytes - chargedBytes);
      chargedBytes = 0;
    }

    private boolean isOutdated(Parameters parameters) {
      return issuedEra != era
          || read.pinnedTs() != pinnedTs
          || read.maxStalenessNanos() > parameters.maxStalenessNanos()
          || (read.token() < parameters.token() && mayBeBelow(parameters))
          || (read.token() > parameters.token() && hasFailedOnItsSnapshot());
    }

    /** An error has no label, so it is only known to be as recent as its read's token. */
    private boolean mayBeBelow(Parameters parameters) {
      ReadResult result = peek();
      return result != null ? !parameters.isReflectedIn(result) : hasFailedOnItsSnapshot();
    }

    private boolean hasFailedOnItsSnapshot() {
      SqlException error = error();
      return error != null
          && !StatementRunner.isForWantOfHome(error)
          && !Signature.isMismatch(error);
    }
  }

  Reader(StatementContext scope, WaitClock clock, Runnable wake) {
    this.clock = clock;
    this.scope = scope;
    this.wake = wake;
  }

  /** The answer, or null if it has not come. */
  @Nullable Answer read(Execution execution, Script script) {
    Parameters parameters = scope.parameters;
    if (pinnedTs != 0
        && (parameters.token() > pinnedTs
            || parameters.state.staleness.sinceNanos() != pinnedSinceNanos)) {
      throw conflict("the token is newer than the transaction's snapshot");
    }
    while (true) {
      if (execution.needsBinding && !rebind(execution)) {
        return null;
      }
      Attempt attempt = execution.attempt;
      if (attempt == null || attempt.dropped || attempt.isOutdated(parameters)) {
        attempt = issue(execution, scope, false);
      }
      attempt.claim();
      if (!attempt.isDoneOr(wake)) {
        clock.start();
        readAhead(script);
        return null;
      }
      execution.attempt = null;
      SqlException error = attempt.error();
      if (error != null && Signature.isMismatch(error)) {
        scope.fetch.raiseFloor(Signature.catalogVersionOf(error));
        execution.onMismatch();
      } else {
        ReadResult result = attempt.get();
        if (pinnedTs != 0 && !result.history().equals(pinnedHistory)) {
          attempt.abandon();
          throw conflict("the database has gone back since the transaction's snapshot");
        }
        accept(execution, attempt.read.call(), result);
        return Answer.selected(execution.prepared.columns(), result.rows(), laterRows(attempt));
      }
    }
  }

  private @Nullable LaterRows laterRows(Attempt attempt) {
    RowStream rest = attempt.get().rest();
    if (rest == null) {
      return null;
    }
    unfinished.add(attempt);
    return new LaterRows(
        rest,
        wake,
        () -> {
          attempt.abandon();
          unfinished.remove(attempt);
        });
  }

  /**
   * Stops the work on every read that has been issued. Those whose turn still comes are issued
   * again.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the session's thread writes it.
  void abandonAll() {
    era++;
  }

  /** Binds a read on a newer catalog, and keeps it from running under an older one. */
  private boolean rebind(Execution execution) {
    if (!scope.rebind(execution)) {
      return false;
    }
    long version = execution.prepared.catalog == null ? 0 : execution.prepared.catalog.version();
    scope.fetch.raiseFloor(version);
    if (pinnedTs != 0 && version > pinnedTs) {
      throw conflict("a table has been redefined since the transaction's snapshot");
    }
    return true;
  }

  private Attempt issue(Execution execution, StatementContext in, boolean early) {
    if (execution.attempt != null) {
      execution.attempt.claim();
      execution.attempt.abandon();
    }
    long nowMicros = ((Query) execution.prepared.plan()).isVolatile() ? in.nowMicros() : 0;
    long staleness = in.parameters.maxStalenessNanos();
    Read read =
        new Read(
            execution.call(nowMicros),
            in.parameters.token(),
            staleness,
            pinnedTs,
            in.fetch.floorTs());
    Attempt attempt = new Attempt(read, early);
    execution.attempt = attempt;
    scope.backend.read(read, early ? clock.overdueNanos() : clock.waitedNanos(), attempt);
    return attempt;
  }

  private void readAhead(Script script) {
    if (pinnedTs == 0 && scope.parameters.sharesSnapshot()) {
      return;
    }
    StatementContext fork = scope.fork();
    Script.Cursor cursor = script.lookAhead(fork);
    try {
      for (int reads = 0; reads < MAX_READS_AHEAD; ) {
        Script.Next next = cursor.next();
        if (next instanceof Execution read && read.prepared.access == SentCommand.Access.READ) {
          issueEarly(read, fork);
          reads++;
        } else if (next != Script.Gap.END_OF_GROUP) {
          return;
        }
      }
    } catch (SqlException reportedInItsTurn) {
      // The statements after it will be skipped.
    }
  }

  private void issueEarly(Execution execution, StatementContext fork) {
    Parameters parameters = fork.parameters;
    parameters.raiseToken(execution.prepared.command.parsed().token());
    // A volatile read's time is that of a transaction which may not have begun.
    if (execution.needsBinding || ((Query) execution.prepared.plan()).isVolatile()) {
      return;
    }
    Attempt attempt = execution.attempt;
    if (attempt == null || attempt.isOutdated(parameters)) {
      attempt = issue(execution, fork, true);
    }
    ReadResult result = attempt.peek();
    if (result != null) {
      parameters.raiseToken(result);
    }
  }

  private void accept(Execution execution, Call call, ReadResult result) {

    Parameters parameters = scope.parameters;
    parameters.raiseToken(result);
    parameters.label(result.label());
    parameters.state.answeredAt(result.source());
    execution.place = Place.of(result.source());
    if (result.source() == Source.HOME) {
      clock.forgiveIfWaiting();
    }
    if (parameters.sharesSnapshot()) {
      pinnedTs = result.label();
      pinnedSinceNanos = parameters.state.staleness.sinceNanos();
      pinnedHistory = result.history();
    }
    if (!execution.noWriteFollows && !parameters.isReadOnly()) {
      rememberedBytes += HomeTransaction.sizeOf(call.shape(), call.arguments());
      if (rememberedBytes <= MAX_REMEMBERED_BYTES) {
        remembered.add(
            result.rest() == null
                ? new Write.EarlierRead(call, result.label(), result.rows())
                : Write.EarlierRead.inPages(call, result.label()));
      }
    }
  }

  /** What the transaction has read so far, for home to check. */
  List<Write.EarlierRead> earlierReads() {
    if (rememberedBytes > MAX_REMEMBERED_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the reads before a transaction's first write may take %d MiB of statements at most"
              .formatted(MAX_REMEMBERED_BYTES >> 20));
    }
    return List.copyOf(remembered);
  }

  boolean hasEarlierReads() {
    return rememberedBytes > 0;
  }

  void forgetEarlierReads() {
    remembered.clear();
    rememberedBytes = 0;
  }

  void endTransaction(boolean committed) {
    if (!unfinished.isEmpty()) {
      unfinished.forEach(Attempt::abandon);
      unfinished.clear();
    }
    forgetEarlierReads();
    pinnedTs = 0;
    if (!committed) {
      earlyBytes = 0;
    }
  }

  long heldBytes() {
    return earlyBytes + Math.min(rememberedBytes, MAX_REMEMBERED_BYTES);
  }

  private static SqlException conflict(String cause) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, "could not serialize access: " + cause);
  }
}
