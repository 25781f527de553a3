package tidemark.frontend.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.api.Read;
import tidemark.api.ReadResult;
import tidemark.api.Write;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.Call;
import tidemark.sql.Catalog;
import tidemark.sql.Query;
import tidemark.sql.ResultColumn;

/**
 * A session's reads outside a writing transaction.
 *
 * <p>While one read waits, those behind it in the script are issued too. An early answer counts
 * only if its label is still at or above the token when its turn comes; otherwise the read is
 * issued again. So answers keep their order, and labels never go back on a connection.
 */
final class Reader {
  private static final int MAX_READS_AHEAD = 64;

  /** An early answer larger than this is dropped, and asked for again in its turn. */
  private static final int MAX_EARLY_BYTES = 256 << 10;

  private static final int MAX_CATALOG_RETRIES = 3;
  private static final long MAX_REMEMBERED_BYTES = 8 << 20;

  private final Scope scope;
  private final WaitClock clock;
  private final Runnable wake;
  private List<Write.EarlierRead> remembered = new ArrayList<>();
  private long rememberedBytes;
  private long pinnedTs;
  private long earlyBytes;
  private int catalogRetries;

  /** One request for a read. */
  final class Attempt extends Pending<ReadResult> {
    private final Read read;
    private boolean early;
    private boolean dropped;
    private int chargedBytes;

    private Attempt(Read read, boolean early) {
      this.read = read;
      this.early = early;
    }

    @Override
    public void succeed(ReadResult result) {
      int bytes = early ? result.rows().bytes().length : 0;
      dropped = bytes > MAX_EARLY_BYTES;
      if (!dropped) {
        chargedBytes = bytes;
        earlyBytes += bytes;
        super.succeed(result);
      }
    }

    private void claim() {
      early = false;
      earlyBytes = Math.max(0, earlyBytes - chargedBytes);
      chargedBytes = 0;
    }

    private boolean isOutdated(Parameters parameters) {
      ReadResult result = peek();
      long token = parameters.token();
      return read.pinnedTs() != pinnedTs
          || read.maxStalenessNanos() > parameters.settings().maxStalenessNanos()
          || (result != null && result.label() < token && read.token() < token);
    }
  }

  Reader(Scope scope, WaitClock clock, Runnable wake) {
    this.clock = clock;
    this.scope = scope;
    this.wake = wake;
  }

  /** The answer, or null if it has not come. */
  @Nullable Answer read(Execution execution, Script script) {
    Parameters parameters = scope.parameters;
    if (pinnedTs != 0 && parameters.token() > pinnedTs) {
      throw conflict("the token is newer than the transaction's snapshot");
    }
    while (true) {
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
      ReadResult result = attempt.get();
      List<ResultColumn> columns = columnsAt(result.catalogVersion(), execution.prepared);
      if (columns != null) {
        execution.attempt = null;
        accept(execution, attempt.read.call(), result);
        return Answer.selected(columns, result.rows());
      }
      if (!catchUpWith(result, execution)) {
        return null;
      }
    }
  }

  private Attempt issue(Execution execution, Scope in, boolean early) {
    if (execution.attempt != null) {
      execution.attempt.claim();
    }
    long nowMicros = ((Query) execution.prepared.plan()).isVolatile() ? in.nowMicros() : 0;
    long staleness = in.parameters.settings().maxStalenessNanos();
    Read read = new Read(execution.call(nowMicros), in.parameters.token(), staleness, pinnedTs);
    Attempt attempt = new Attempt(read, early);
    execution.attempt = attempt;
    scope.backend.read(read, early ? 0 : clock.waitedNanos(), attempt);
    return attempt;
  }

  private void readAhead(Script script) {
    if (pinnedTs == 0 && scope.parameters.settings().sharesSnapshot()) {
      return;
    }
    Scope fork = scope.fork();
    Script.Cursor cursor = script.lookAhead();
    try {
      for (int reads = 0; reads < MAX_READS_AHEAD; ) {
        Script.Next next = cursor.next(fork);
        if (next instanceof Execution read && read.prepared.access == Command.Access.READ) {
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

  private void issueEarly(Execution execution, Scope fork) {
    Parameters parameters = fork.parameters;
    parameters.raiseToken(execution.prepared.command.parsed().token());
    if (((Query) execution.prepared.plan()).isVolatile()) {
      // Its time is that of a transaction which may not have begun.
      return;
    }
    Attempt attempt = execution.attempt;
    if (attempt == null || attempt.isOutdated(parameters)) {
      attempt = issue(execution, fork, true);
    }
    ReadResult result = attempt.peek();
    if (result != null) {
      parameters.raiseToken(result.label());
    }
  }

  /** The columns that a catalog gives the statement, or null if that catalog is not at hand. */
  private @Nullable List<ResultColumn> columnsAt(long catalogVersion, Prepared prepared) {
    if (Objects.requireNonNull(prepared.catalog).version() == catalogVersion) {
      return prepared.columns();
    }
    Schema schema = scope.schemas.withVersion(catalogVersion);
    return schema == null ? null : schema.plan(prepared.shape()).columns;
  }

  /**
   * Gets the catalog of a result. If the node has moved on to a newer one, the read is to be issued
   * again at that one. Gives false while it waits.
   */
  private boolean catchUpWith(ReadResult result, Execution execution) {
    Catalog catalog = scope.fetch.get(result.catalogVersion(), Read.MAX_STALENESS_NANOS);
    if (catalog == null) {
      return false;
    }
    if (pinnedTs != 0 ? catalog.version() != result.catalogVersion() : tooManyRetries()) {
      throw conflict("the schema changed during the read");
    }
    scope.schemas.of(catalog);
    if (catalog.version() != result.catalogVersion()) {
      scope.parameters.raiseToken(catalog.version());
      execution.attempt = null;
    }
    return true;
  }

  private boolean tooManyRetries() {
    return ++catalogRetries > MAX_CATALOG_RETRIES;
  }

  private void accept(Execution execution, Call call, ReadResult result) {
    Parameters parameters = scope.parameters;
    parameters.label(result.label());
    parameters.answeredAt(result.source());
    catalogRetries = 0;

    if (parameters.settings().sharesSnapshot()) {
      pinnedTs = result.label();
    }
    if (!execution.noWriteFollows && !parameters.settings().isReadOnly()) {
      rememberedBytes += HomeTransaction.sizeOf(call.shape(), call.arguments());
      if (rememberedBytes <= MAX_REMEMBERED_BYTES) {
        remembered.add(new Write.EarlierRead(call, result.label()));
      }
    }
  }

  /** What the transaction has read so far, for home to check. */
  List<Write.EarlierRead> takeEarlierReads() {
    if (rememberedBytes > MAX_REMEMBERED_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the reads before a transaction's first write may take %d MiB of statements at most"
              .formatted(MAX_REMEMBERED_BYTES >> 20));
    }
    List<Write.EarlierRead> reads = remembered;
    remembered = new ArrayList<>();
    rememberedBytes = 0;
    return reads;
  }

  void endTransaction(boolean committed) {
    remembered.clear();
    rememberedBytes = 0;
    pinnedTs = 0;
    if (!committed) {
      earlyBytes = 0;
      catalogRetries = 0;
    }
  }

  long heldBytes() {
    return earlyBytes + Math.min(rememberedBytes, MAX_REMEMBERED_BYTES);
  }

  private static SqlException conflict(String cause) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, "could not serialize access: " + cause);
  }
}
