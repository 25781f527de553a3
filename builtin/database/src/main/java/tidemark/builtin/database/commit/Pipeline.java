package tidemark.builtin.database.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.txn.Changes;
import tidemark.builtin.database.txn.Commit;
import tidemark.builtin.database.txn.Reading;
import tidemark.builtin.database.txn.Request;
import tidemark.builtin.database.txn.Transaction;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RecentChanges;
import tidemark.log.SchemaChange;
import tidemark.origin.Epochs;
import tidemark.origin.WriteOutcome;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Environment;
import tidemark.store.rows.Layer;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.TreeLayer;
import tidemark.store.rows.View;
import tidemark.store.state.KeptLog;
import tidemark.store.state.LogEntry.Batch;
import tidemark.store.state.Outcomes;
import tidemark.store.state.Sequences;

/**
 * Orders one tenure's commits and groups them into batches. A batch is sealed when the sequencer
 * has nothing else to do and there is room for it on the way, so batches grow with the load and
 * there is no timer to wait for. Until it has been applied, a batch's rows lie over the storage for
 * later statements to see.
 */
final class Pipeline {
  private static final int EAGER_IN_FLIGHT = 2;
  private static final int MAX_IN_FLIGHT = 6;
  private static final long SPACING_NANOS = Scheduler.MILLIS;
  private static final int FULL_BATCH_BYTES = 1 << 20;
  private static final long IDLE_NANOS = 45 * Scheduler.MILLIS;
  private static final long RECENT_BYTES = 64 << 20;

  /** How much of the old leader's log is replayed, so that reads made under it can be checked. */
  private static final long INHERITED_MICROS = 3_000_000;

  /** A batch, from its first commit until it has been applied. */
  private static final class Draft {
    final List<LogRecord> records = new ArrayList<>();
    final TreeLayer writes = new TreeLayer();
    final List<SortedChunks> runs = new ArrayList<>();
    final List<Long> runIds = new ArrayList<>();
    final List<Long> abandonedRunIds = new ArrayList<>();
    final ByteWriter outcomes = new ByteWriter();
    final List<LongConsumer> waiters = new ArrayList<>();
    byte[] catalog = {};
    int commits;
    long lastCommitTs;
    long bytes;
    boolean isLandmark;
    @Nullable Commit lastCommit;
    long sealedNanos;
  }

  private final long tenure;
  private final Environment environment;
  private final Consumer<byte[]> log;
  private final Timestamps timestamps;
  private final Sequences sequences = new Sequences();
  private final Stager stager;
  private final RecentChanges recent;
  private final RecentCatalogs catalogs;
  private final ArrayDeque<Draft> inFlight = new ArrayDeque<>();
  private final List<Layer> layers = new ArrayList<>();
  private Draft open = new Draft();
  private View view;
  private Plans plans;
  private Commit head = new Commit();
  private Commit applied = head;
  private long sealedTs;
  private long sealedNanos;
  private boolean isSealQueued;
  private boolean isClosed;

  Pipeline(
      long tenure,
      View start,
      Environment environment,
      Consumer<byte[]> log,
      BooleanSupplier isBacklogged) {
    this.tenure = tenure;
    this.view = start.retain();
    this.environment = environment;
    this.log = log;
    this.plans = start.plans();
    this.sealedTs = start.closedTs();
    Epochs.Epoch epoch = Objects.requireNonNull(start.history()).epochs().list().getLast();
    this.timestamps =
        new Timestamps(
            environment.wallMicros(), environment.nanos(), sealedTs, epoch.skippedThroughTs());
    this.sealedNanos = environment.nanos().getAsLong() - IDLE_NANOS;
    this.stager = new Stager(start.progress().lastRunId(), isBacklogged);
    this.recent = inherit(start);
    this.catalogs = new RecentCatalogs(plans.catalog());
    restack();
  }

  private static RecentChanges inherit(View view) {
    long endTs = view.closedTs();
    long startTs = Math.max(view.progress().logStartTs(), endTs - INHERITED_MICROS);
    List<Frame> frames = KeptLog.frames(view, startTs, endTs, (int) RECENT_BYTES / 4);
    if (frames.isEmpty() || frames.getLast().closedTs() != endTs) {
      return new RecentChanges(endTs, RECENT_BYTES);
    }
    RecentChanges recent = new RecentChanges(startTs, RECENT_BYTES);
    frames.forEach(frame -> frame.records().forEach(recent::append));
    return recent;
  }

  /** The newest durable snapshot. */
  View view() {
    return view;
  }

  /** The last commit in {@link #view}. */
  Commit applied() {
    return applied;
  }

  /** The last commit, durable or not. */
  Commit head() {
    return head;
  }

  /** The tables as of {@link #head}. */
  List<Layer> layers() {
    return layers;
  }

  /** The plans as of {@link #head}. */
  Plans plans() {
    return plans;
  }

  Timestamps timestamps() {
    return timestamps;
  }

  Sequences sequences() {
    return sequences;
  }

  RecentCatalogs catalogs() {
    return catalogs;
  }

  /** Whether the rows that were read are still so. It says nothing of their tables' definitions. */
  boolean isUnchanged(Reading reading, long sinceTs) {
    long lastTs = timestamps.last();
    recent.close(lastTs);
    return sinceTs == lastTs
        || (sinceTs < lastTs
            && recent.now().unchangedThrough(reading.scanned(), reading, sinceTs) >= lastTs);
  }

  /**
   * Commits a transaction that is known not to conflict with any commit up to {@link #head}.
   *
   * @param runIds what {@link #stage} gave for each of its runs
   * @return its timestamp. It is durable once the open batch is.
   */
  long commit(Transaction transaction, List<Long> runIds) {
    Changes changes = transaction.changes();
    // A landmark has a batch to itself, so that there is a snapshot just before it and just after.
    boolean isLandmark = changes.newCatalog() != null || changes.isBulk();
    if (isLandmark ? open.commits > 0 || open.isLandmark : isOpenFull()) {
      seal();
    }
    long commitTs = timestamps.next();
    Commit commit = head.followedBy(transaction, commitTs);
    head.link(commit);
    head = commit;
    for (LogRecord record : commit.records()) {
      open.records.add(record);
      if (record instanceof SchemaChange schema) {
        open.catalog = schema.catalog();
        Catalog catalog = transaction.catalog().withVersion(commitTs);
        transaction.newSequences().forEach((id, value) -> sequences.set(id, value, view));
        plans = new Plans(catalog);
        recent.retainIndexes(id -> catalog.index(id) != null);
        catalogs.add(catalog);
      } else {
        recent.append(record);
      }
    }
    open.writes.putAll(changes.rows());
    open.bytes += changes.memoryBytes();
    open.commits++;
    open.lastCommitTs = commitTs;
    if (isLandmark) {
      open.isLandmark = true;
      open.runs.addAll(changes.runs());
      open.runIds.addAll(runIds);
      restack();
    }
    return commitTs;
  }

  /**
   * Records an outcome, or only that there was one, in the open batch, and says when that is
   * durable.
   */
  void record(Request request, @Nullable WriteOutcome outcome, Runnable onDurable) {
    Outcomes.append(open.outcomes, request.write, request.issuedTs, outcome);
    afterBatch(_ -> onDurable.run());
    if (open.outcomes.size() > FULL_BATCH_BYTES) {
      seal();
    }
  }

  /** Gives the closed timestamp of a batch sealed after this call, once that has been applied. */
  void afterBatch(LongConsumer waiter) {
    open.waiters.add(waiter);
    sealSoon();
  }

  /** Sends a run ahead of its commit, and gives its id. */
  long stage(SortedChunks run, Runnable onSent) {
    sealSoon();
    return stager.add(run, onSent);
  }

  void abandon(long runId) {
    stager.remove(runId);
    open.abandonedRunIds.add(runId);
  }

  void onApplied(View newest) {
    Draft done = inFlight.remove();
    view.release();
    view = newest.retain();
    applied = Objects.requireNonNull(done.lastCommit);
    restack();
    maybeSeal();
    for (LongConsumer waiter : done.waiters) {
      waiter.accept(newest.closedTs());
    }
  }

  void onTick(long nowNanos) {
    if (inFlight.isEmpty() && nowNanos - sealedNanos >= IDLE_NANOS) {
      seal();
    }
  }

  /** How long the oldest batch has been on its way. */
  long stalledNanos(long nowNanos) {
    return inFlight.isEmpty() ? 0 : nowNanos - inFlight.getFirst().sealedNanos;
  }

  void close() {
    isClosed = true;
    view.release();
  }

  private boolean isOpenFull() {
    return open.isLandmark || open.bytes > FULL_BATCH_BYTES;
  }

  /** Where replicas are far apart, two batches would leave a commit waiting half a round trip. */
  private boolean hasRoom() {
    return inFlight.size() < EAGER_IN_FLIGHT
        || (inFlight.size() < MAX_IN_FLIGHT
            && environment.nanos().getAsLong() - sealedNanos >= SPACING_NANOS);
  }

  private void sealSoon() {
    if (!isSealQueued && hasRoom()) {
      isSealQueued = true;
      environment
          .sequencer()
          .execute(
              () -> {
                isSealQueued = false;
                maybeSeal();
              });
    }
  }

  private void maybeSeal() {
    while (!isClosed && hasRoom() && (!open.waiters.isEmpty() || stager.canSend(view))) {
      seal();
    }
  }

  private void seal() {
    Draft draft = open;
    long closedTs = draft.isLandmark ? draft.lastCommitTs : timestamps.next();
    ByteWriter writes = new ByteWriter((int) draft.writes.bytes() + 4 * draft.writes.size());
    draft.writes.forEach((key, row) -> Chunk.append(writes, key, row));
    List<Runnable> sent = new ArrayList<>();
    Batch batch =
        new Batch(
            tenure,
            Frame.of(sealedTs, closedTs, draft.records),
            draft.commits,
            draft.lastCommitTs,
            draft.isLandmark,
            draft.catalog,
            stager.canSend(view) ? stager.take(draft.commits > 0, sent) : List.of(),
            draft.runIds,
            draft.abandonedRunIds,
            writes.toBytes(),
            sequences.takeMarks(),
            draft.outcomes.toBytes(),
            null);
    sealedTs = closedTs;
    sealedNanos = environment.nanos().getAsLong();
    draft.sealedNanos = sealedNanos;
    draft.lastCommit = head;
    inFlight.add(draft);
    open = new Draft();
    restack();
    log.accept(batch.encode());
    sent.forEach(environment.sequencer()::execute);
  }

  private void restack() {
    layers.clear();
    stack(open);
    for (Draft draft : inFlight.reversed()) {
      stack(draft);
    }
    layers.addAll(view.layers());
  }

  private void stack(Draft draft) {
    layers.add(draft.writes);
    for (SortedChunks run : draft.runs.reversed()) {
      layers.add(run.asOf(0));
    }
  }
}
