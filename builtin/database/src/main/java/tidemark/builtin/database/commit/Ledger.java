package tidemark.builtin.database.commit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.txn.PartRun;
import tidemark.builtin.database.txn.Request;
import tidemark.builtin.database.txn.Stage;
import tidemark.builtin.database.txn.Transaction;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.origin.WriteOutcome.StepResult;

/**
 * The parts that a leader has under way and the transactions that it holds open. Every part ends
 * here, in {@link Stage#DECIDED} or {@link Stage#SHED}, whichever path it took.
 */
final class Ledger {
  private static final long MAX_SMALL_BYTES = 64 << 20;
  private static final long ALWAYS_KEPT_BYTES = 4 << 10;

  private final Pipeline pipeline;
  private final LongSupplier nanos;
  private final LargeResults largeResults;
  private final Map<Request.Id, Request> running = new LinkedHashMap<>();
  private final Map<UUID, OpenTransaction> open = new LinkedHashMap<>();
  private long smallBytes;

  Ledger(Pipeline pipeline, LongSupplier nanos) {
    this.pipeline = pipeline;
    this.nanos = nanos;
    this.largeResults = new LargeResults(nanos);
  }

  void add(Request request, Reply<WriteOutcome> reply) {
    request.replies.add(reply);
    running.put(request.id(), request);
  }

  /** Gives a repeat the outcome of the first copy. False if that is not known here. */
  boolean join(Request repeat, Reply<WriteOutcome> reply) {
    WriteOutcome kept = largeResults.find(repeat.id());
    if (kept != null) {
      reply.succeed(kept);
      return true;
    }
    Request first = running.get(repeat.id());
    return first != null && first.replies.add(reply);
  }

  void keepOpen(UUID id, OpenTransaction transaction) {
    OpenTransaction before = open.put(id, transaction);
    smallBytes += transaction.unchargedBytes() - (before == null ? 0 : before.unchargedBytes());
  }

  /** Whether it may stay open as it is. If not it has to be a job, whose memory is charged. */
  boolean hasRoomFor(SmallTransaction small) {
    return smallBytes < MAX_SMALL_BYTES || small.unchargedBytes() < ALWAYS_KEPT_BYTES;
  }

  @Nullable OpenTransaction transaction(UUID id) {
    return open.get(id);
  }

  List<UUID> openIds() {
    return List.copyOf(open.keySet());
  }

  int openCount() {
    return open.size();
  }

  LargeResults largeResults() {
    return largeResults;
  }

  /** Whether what a transaction read from caches is still so. */
  boolean areCurrent(List<PartRun.Earlier> reads) {
    for (PartRun.Earlier read : reads) {
      if (!pipeline.isUnchanged(read.reading(), read.label())
          || !pipeline.catalogs().meansTheSame(read.reading().shape(), read.label())) {
        return false;
      }
    }
    return true;
  }

  long commit(Transaction transaction, List<Long> runIds) {
    if (transaction.changes().newCatalog() != null) {
      open.values().forEach(other -> other.onSchemaChange(transaction.plans()));
    }
    return pipeline.commit(transaction, runIds);
  }

  void abort(Request request, List<StepResult> results, SqlException error) {
    finish(request, null, new WriteOutcome(results, error, pipeline.timestamps().last()));
  }

  /** Gives a part its outcome. The transaction is kept if it has more parts to come. */
  void finish(Request request, @Nullable OpenTransaction transaction, WriteOutcome outcome) {
    request.enter(Stage.DECIDED);
    Write write = request.write;
    if (transaction != null && write.staysOpenAfter(outcome)) {
      transaction.nextPart = write.part() + 1;
      transaction.lastUsedNanos = nanos.getAsLong();
      transaction.isBusy = false;
      keepOpen(write.transaction(), transaction);
    } else {
      forget(write.transaction());
    }
    boolean isLogged = largeResults.goesInLog(outcome);
    pipeline.record(
        request,
        isLogged ? outcome : null,
        () -> {
          if (!isLogged) {
            largeResults.keep(request.id(), outcome);
          }
          running.remove(request.id());
          request.replies.forEach(reply -> reply.succeed(outcome));
        });
  }

  /** Ends a transaction, and leaves its part with no outcome. */
  void refuse(Request request, SqlException error) {
    forget(request.write.transaction());
    shed(request, error);
  }

  /** Leaves a part with no outcome, and its transaction as it was. */
  void shed(Request request, SqlException error) {
    request.enter(Stage.SHED);
    OpenTransaction known = open.get(request.write.transaction());
    if (known != null) {
      known.isBusy = false;
    }
    running.remove(request.id());
    request.replies.forEach(reply -> reply.fail(error));
  }

  void forget(UUID transaction) {
    OpenTransaction known = open.remove(transaction);
    if (known != null) {
      smallBytes -= known.unchargedBytes();
      known.end();
    }
  }

  void forgetAll() {
    openIds().forEach(this::forget);
  }

  void failAll(SqlException why) {
    running.values().forEach(request -> request.replies.forEach(reply -> reply.fail(why)));
  }

  /** The error is recorded like any outcome, so no copy of the write can commit afterwards. */
  void cancelUnwanted() {
    running.values().stream()
        .filter(request -> request.stage().canBeCancelled() && !request.isWanted())
        .toList()
        .forEach(request -> abort(request, List.of(), SqlException.cancelled()));
  }
}
