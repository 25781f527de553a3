package tidemark.store.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Gathering;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.Frame;
import tidemark.origin.Database;
import tidemark.origin.Extract;
import tidemark.origin.History;
import tidemark.origin.Layout;
import tidemark.origin.LogMark;
import tidemark.origin.Snapshots.Asker;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Fill;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.store.intake.Upstream;
import tidemark.store.reads.Reads;
import tidemark.store.rows.Environment;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.Applier;
import tidemark.store.state.Extraction;
import tidemark.store.state.KeptLog;
import tidemark.store.state.Layouts;
import tidemark.store.state.LogEntry;
import tidemark.store.state.LogEntry.Basis;
import tidemark.store.state.LogEntry.Batch;
import tidemark.store.state.Outcomes;
import tidemark.store.state.PastViews;
import tidemark.store.state.Queries;
import tidemark.store.state.ReplicatedLog;

/**
 * One replica of the database, over any storage and any replicated log.
 *
 * <pre>
 * scheduler --write--&gt; sequencer --batch--&gt; log --entry--&gt; applier --&gt; storage
 *     ^                    ^  |                              |
 *     |                    workers                           |
 *     +----- frame and view, then the sequencer's replies ---+
 * </pre>
 *
 * <p>The methods of {@link Database} belong to the scheduler's thread. The others belong to the
 * log's owner, which must not let {@link #load}, {@link #apply} and {@link #unload} overlap.
 */
public final class Replica implements Database {
  private static final long TICK_NANOS = 5 * Scheduler.MILLIS;

  private final String name;
  private final Environment environment;
  private final Scheduler scheduler;
  private final StoreLimits limits;
  private final Sequencer sequencer;
  private final Executor toSequencer;
  private final Executor fromSequencer;
  private final LongAdder commits;
  private final LongAdder reads;
  private final Reads queries;
  private final Listening listening;
  private final Admission writeQueue = new Admission("writes waiting", 65_536, 256 << 20);
  private final Admission proofQueue = new Admission("proofs waiting", 65_536, 0);

  private final Admission copyQueue = new Admission("fetches waiting", 1_024, 0);
  private final Admission logQueue = new Admission("log reads waiting", 256, 0);
  private final List<LogListener> listeners = new ArrayList<>();
  private final PastViews pastViews = new PastViews();
  private final AtomicBoolean isTickQueued = new AtomicBoolean();
  private @Nullable Applier applier;
  private volatile @Nullable String leader;
  private volatile @Nullable String obstacle;
  private volatile long restoredAboveTs;
  private volatile Applier.Reached reached = Applier.Reached.NOTHING;

  /** Null until the replica has caught up. */
  private @Nullable View view;

  /** The same, for workers. */
  private volatile @Nullable View shared;

  private long closedTs;
  private Catalog catalog = Catalog.EMPTY;

  /** This one runs writes while it leads. */
  public Replica(
      String name,
      Environment environment,
      StoreLimits limits,
      Metrics metrics,
      Writer.Factory writers) {
    this(name, environment, limits, metrics, new Sequencer(environment, limits, null, writers));
  }

  /** This one keeps a mirror of its upstream, and takes no writes. */
  public Replica(
      String name,
      Environment environment,
      StoreLimits limits,
      Metrics metrics,
      Upstream upstream) {
    this(name, environment, limits, metrics, new Sequencer(environment, limits, upstream, null));
  }

  private Replica(
      String name,
      Environment environment,
      StoreLimits limits,
      Metrics metrics,
      Sequencer sequencer) {
    this.name = name;
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.limits = limits;
    this.listening = new Listening(scheduler, this);
    this.sequencer = sequencer;
    this.toSequencer = new Gathering(scheduler, sequencer::execute);
    this.fromSequencer = new Gathering(environment.sequencer(), scheduler);
    this.commits =
        metrics.counter("tidemark_db_commits_total", "Commits that this home node applied.");
    this.reads = metrics.counter("tidemark_db_reads_total", "Queries run and ranges fetched.");
    this.queries = new Reads(environment, limits.queryBytes(), this::doCopiesWait, reads, metrics);
    metrics.gauge(
        "tidemark_db_leader", "1 while this home node leads.", () -> name.equals(leader) ? 1 : 0);
    metrics.gauge("tidemark_db_closed_timestamp", "How far the log is applied.", () -> closedTs);
    metrics.gauge(
        "tidemark_db_unfolded_runs",
        "Parts of bulk commits that are still being moved into storage.",
        () -> view == null ? 0 : view.runs().size());
    scheduler.execute(() -> scheduler.repeat(TICK_NANOS, this::tick));
  }

  /**
   * Starts, or starts afresh, from what the storage holds.
   *
   * @return the index of the last entry that it reflects, or -1
   */
  public long load(Storage storage, ReplicatedLog log) {
    Applier loaded = new Applier(storage, environment.folder(), limits);
    applier = loaded;
    restoredAboveTs = loaded.restoredAboveTs();
    reached = loaded.reached();
    View start = loaded.view();
    try {
      Outcomes outcomes = KeptLog.outcomes(start);

      scheduler.execute(this::withdraw);
      sequencer.execute(() -> sequencer.onLoad(storage, log, outcomes, loaded.restoredAboveTs()));
    } finally {
      start.release();
    }
    return loaded.index();
  }

  /** Above which a restore has asked the history to start. Any thread may ask. */
  public long restoredAboveTs() {
    return restoredAboveTs;
  }

  /** What its storage reflects. Any thread may ask. */
  public Applier.Reached reached() {
    return reached;
  }

  /** By this process. Any thread may ask. */
  public long appliedCommits() {
    return commits.sum();
  }

  /** Stops answering until the next {@link #load}. */
  public void unload() {
    applier = null;
    scheduler.execute(this::withdraw);
    sequencer.execute(sequencer::onUnload);
  }

  /**
   * Applies the next durable entry. One that the storage already reflects is skipped.
   *
   * @param isCaughtUp false while the replica is known to be replaying old entries
   */
  public void apply(long index, byte[] bytes, boolean isCaughtUp) {
    Applier current = Objects.requireNonNull(applier);
    if (index <= current.index()) {
      return;
    }
    LogEntry entry = LogEntry.decode(bytes);
    if (!current.apply(index, entry)) {
      sequencer.execute(() -> sequencer.onVoid(entry));
      return;
    }
    if (entry instanceof Basis) {
      return;
    }
    reached = current.reached();
    View applied = current.view();
    if (entry instanceof Batch batch) {
      commits.add(batch.commits());
      View published = applied.retain();
      scheduler.execute(() -> publish(batch, published, isCaughtUp));
    }
    sequencer.execute(
        () -> {
          try {
            sequencer.onApplied(entry, applied);
          } finally {
            applied.release();
          }
        });
  }

  /** Any thread may call it. */
  public void onLeader(@Nullable String newLeader) {
    leader = newLeader;
    sequencer.execute(() -> sequencer.onLeader(name.equals(leader)));
  }

  /**
   * Fails new writes with 53000 and this reason, until called with null. Any thread may call it.
   */
  public void refuseWrites(@Nullable String reason) {
    SqlException error = reason == null ? null : new SqlException(SqlState.OVERLOADED, reason);
    sequencer.execute(() -> sequencer.refuseWrites(error));
  }

  /** Sets what {@link #obstacle} gives. Any thread may call it. */
  public void setObstacle(@Nullable String reason) {
    obstacle = reason;
  }

  public Listening listening() {
    return listening;
  }

  @Override
  public boolean isListening() {
    return listening.isOn();
  }

  @Override
  public @Nullable String obstacle() {
    return obstacle == null && isListening()
        ? "It has just started, and listens for nodes that know of later commits"
        : obstacle;
  }

  private void tick() {
    listening.onTick();
    if (isTickQueued.compareAndSet(false, true)) {
      sequencer.execute(
          () -> {
            isTickQueued.set(false);
            sequencer.onTick();
          });
    }
  }

  private void publish(Batch batch, View newest, boolean isCaughtUp) {
    View previous = view;
    if (previous == null && (!isCaughtUp || newest.closedTs() <= closedTs)) {
      newest.release();
      return;
    }
    pastViews.add(previous, newest, batch.micros(), batch.isLandmark());
    view = newest;
    shared = newest;
    closedTs = newest.closedTs();
    catalog = newest.plans().catalog();
    if (previous != null) {
      previous.release();
    }
    for (int i = 0, count = listeners.size(); i < count; i++) {
      listeners.get(i).onFrame(batch.frame());
    }
  }

  private void withdraw() {
    pastViews.clear();
    if (view != null) {
      view.release();
      view = null;
      List.copyOf(listeners).forEach(LogListener::onBreak);
      shared = null;
    }
  }

  @Override
  public @Nullable History history() {
    return view == null ? null : view.history();
  }

  @Override
  public @Nullable String leader() {
    return leader;
  }

  @Override
  public long closedTs() {
    return closedTs;
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public void follow(LogListener listener) {
    listeners.add(listener);
  }

  @Override
  public void prove(Reply<Long> reply) {
    prove(/* isUrgent= */ true, reply);
  }

  @Override
  public long keptAfterTs() {
    return view == null ? 0 : view.progress().logStartTs();
  }

  @Override
  public boolean lacks(LogMark mark) {
    return view != null && KeptLog.lacks(view, mark);
  }

  @Override
  public void forgetEpochs() {
    sequencer.execute(sequencer::forgetEpochs);
  }

  @Override
  public void proveAtLeisure(Reply<Long> reply) {
    prove(/* isUrgent= */ false, reply);
  }

  private void prove(boolean isUrgent, Reply<Long> reply) {
    if (view == null || (isUrgent && isListening())) {
      reply.fail(recovering());
    } else if (proofQueue.admit(0, reply)) {
      Reply<Long> back = proofQueue.leaving(0, scheduler, reply);
      sequencer.execute(() -> sequencer.prove(isUrgent, back));
    }
  }

  @Override
  public void write(Write write, long issuedTs, Reply<WriteOutcome> reply) {
    long bytes = write.bytes();
    if (isListening()) {
      reply.fail(recovering());
    } else if (writeQueue.admit(bytes, reply)) {
      Reply<WriteOutcome> back = writeQueue.leaving(bytes, fromSequencer, reply);
      toSequencer.execute(() -> sequencer.write(write, issuedTs, back));
    }
  }

  @Override
  public void read(Call call, long pinnedTs, Asker asker, Reply<Fill> reply) {
    withViews(pinnedTs, reply, views -> queries.read(call, views, asker, reply));
  }

  @Override
  public void readInPages(Call call, long pinnedTs, Asker asker, Reply<FirstPage> reply) {
    withViews(pinnedTs, reply, views -> queries.readInPages(call, views, asker, reply));
  }

  private void withViews(long pinnedTs, Reply<?> reply, Consumer<Reads.Views> read) {
    if (view == null || pinnedTs > closedTs || leavesReadsToOthers()) {
      reply.fail(recovering());
      return;
    }
    View older = pinnedTs == 0 ? view : pastViews.floor(pinnedTs);
    if (older == null) {
      reply.fail(Queries.forgottenSnapshot());
    } else {
      read.accept(new Reads.Views(older, pinnedTs, view));
    }
  }

  @Override
  public void fetch(
      Extract.Batch batch, Function<List<Extract>, byte[]> encode, Reply<byte[]> reply) {
    onView(
        copyQueue,
        environment.copiers(),
        batch.orders().size(),
        admitted -> encode.apply(extract(admitted, batch)),
        reply);
  }

  /** From the newest view that will do, since a cache has to replay the log from there. */
  private List<Extract> extract(View admitted, Extract.Batch batch) {
    View newest = shared;
    if (newest == null
        || !Objects.equals(newest.history(), admitted.history())
        || !newest.tryRetain()) {
      return Extraction.of(admitted, batch);
    }
    try {
      return Extraction.of(newest, batch);
    } finally {
      newest.release();
    }
  }

  @Override
  public void layout(int indexId, Reply<Layout> reply) {
    onView(copyQueue, environment.copiers(), 0, newest -> Layouts.of(newest, indexId), reply);
  }

  @Override
  public void readLog(long afterTs, int maxBytes, Reply<Frame> reply) {
    onView(
        logQueue,
        environment.readers(),
        0,
        newest -> Queries.readLog(newest, afterTs, maxBytes),
        reply);
  }

  /** Its files may be damaged. A leader has nobody to leave them to. */
  private boolean leavesReadsToOthers() {
    return obstacle != null && !name.equals(leader);
  }

  private boolean doCopiesWait() {
    return copyQueue.count() > 4 * environment.copiers().count();
  }

  private <T> void onView(
      Admission queue, Executor workers, int readCount, Function<View, T> work, Reply<T> reply) {
    if (view == null || leavesReadsToOthers()) {
      reply.fail(recovering());
    } else if (queue.admit(0, reply)) {
      reads.add(readCount);
      View held = view.retain();
      Reply<T> back = queue.leaving(0, scheduler, reply);
      workers.execute(
          () -> {
            try {
              back.succeed(work.apply(held));
            } catch (RuntimeException | StackOverflowError e) {
              back.fail(SqlException.of(e));
            } finally {
              held.release();
            }
          });
    }
  }

  private static SqlException recovering() {
    return StoreErrors.unavailable("this home node is catching up");
  }
}
