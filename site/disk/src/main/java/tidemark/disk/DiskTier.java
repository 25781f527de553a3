package tidemark.disk;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Crew;
import tidemark.core.KeyRange;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.disk.DiskWriter.Report;
import tidemark.disk.blocks.Tree.Reach;
import tidemark.log.Frame;
import tidemark.log.LogPoint;
import tidemark.origin.Epochs;
import tidemark.origin.Lineage;
import tidemark.origin.LogMark;
import tidemark.origin.Slice;
import tidemark.results.Frontier;
import tidemark.results.LogView;
import tidemark.rows.StoredRows;

/**
 * A node's disk, as the scheduler's thread sees it. No call here waits for the disk.
 *
 * <p>The disk follows the log at its own pace. Recent frames wait for it in a bounded queue. If it
 * is further behind, after a restart or because it is slow, it fetches what it has missed. A reader
 * gets rows with the disk's timestamp, and needs the node's recent log to bring them to its own, so
 * a disk that is too far behind simply answers nothing. One that fails is emptied, and tried again
 * later.
 */
public final class DiskTier {
  private static final Logger LOG = LoggerFactory.getLogger(DiskTier.class);

  /** Frames are gathered for this long, so that each does not cost a write and a snapshot. */
  private static final long STEP_NANOS = 20 * Scheduler.MILLIS;

  /** A crash loses the rows that were fetched in this time, which must then be fetched again. */
  private static final long FETCHED_FLUSH_NANOS = 2 * Scheduler.SECONDS;

  /** And this much of the log, which is quick to catch up on. */
  private static final long LOG_FLUSH_NANOS = 15 * Scheduler.SECONDS;

  /** For how long the node waits for a disk that is behind, before it does without. */
  private static final long PATIENCE_NANOS = 10 * Scheduler.SECONDS;

  private static final long MAX_HANDOVER_BYTES = 2 << 20;
  private static final int WRITERS_HELPERS = 3;
  private static final int MAX_READS_UNDER_WAY = 256;
  private static final long MIN_REST_NANOS = Scheduler.SECONDS;
  private static final long MAX_REST_NANOS = 600 * Scheduler.SECONDS;
  private static final Report NOTHING = new Report(0, Spans.NONE, 0, 0, 0);

  private record Joined(UUID history, Lineage lineage, LogView log) {}

  private final Scheduler scheduler;
  private final DiskSettings settings;
  private final PastLog pastLog;
  private final DiskWriter writer;
  private final LongAdder failures;
  private final LongAdder reads;
  private final ArrayDeque<DiskJob> queue = new ArrayDeque<>();
  private @Nullable Joined joined;
  private @Nullable CatchUp catchUp;
  private Report report = NOTHING;

  /** The ranges of slices that have not been written yet. */
  private Spans promised = Spans.NONE;

  private long promisedBytes;
  private long queuedBytes;

  /** The queue has every frame after this. */
  private long queueAfterTs;

  /** Counts fresh starts, so that news from before one is ignored. */
  private final AtomicInteger starts = new AtomicInteger();

  /** The writer has been given every frame up to this. */
  private long handedTs;

  private int readsUnderWay;
  private volatile boolean closing;
  private boolean attached;
  private boolean current;
  private boolean writing;
  private long currentNanos;
  private long flushDueNanos;
  private long restUntilNanos;
  private long restNanos;

  public DiskTier(
      Scheduler scheduler,
      DiskSettings settings,
      Set<String> excludedTables,
      PastLog pastLog,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.settings = settings;
    this.pastLog = pastLog;
    this.writer =
        new DiskWriter(
            settings.disk(),
            excludedTables,
            settings.readers(),
            Crew.of(settings.readers(), WRITERS_HELPERS));
    this.reads =
        metrics.counter(
            "tidemark_disk_reads_total", "Ranges read by threads that wait for the disk");
    this.failures =
        metrics.counter(
            "tidemark_disk_failures_total", "Times that the disk failed and was emptied");
    metrics.gauge(
        "tidemark_disk_bytes", "Space that rows take on the disk", () -> (double) bytes());
    metrics.gauge(
        "tidemark_disk_budget_bytes", "Space that they may take", () -> (double) roomBytes());
    metrics.gauge(
        "tidemark_disk_watermark", "The timestamp of the rows on the disk", this::watermark);
    metrics.gauge(
        "tidemark_disk_memory_bytes",
        "Memory that the disk's hot blocks take",
        () -> (double) memoryBytes());
    settings.writer().execute(writer::recover);
    scheduler.repeat(STEP_NANOS, this::step);
  }

  public long bytes() {
    return report.bytes();
  }

  /** What its blocks take in memory. */
  public long memoryBytes() {
    return report.memoryBytes();
  }

  public void setMemory(long budgetBytes) {
    writer.setMemory(budgetBytes);
  }

  private double watermark() {
    return (double) report.ts();
  }

  /** The node has joined the log, and will pass on every frame once it is in this view. */
  public void onJoin(UUID history, Lineage lineage, LogView log) {
    joined = new Joined(history, lineage, log);
    detach();
    step();
  }

  public void onFrame(Frame frame) {
    enqueue(new DiskJob.Apply(frame));
  }

  public void onRepair(Frame repair) {
    enqueue(new DiskJob.Repair(repair));
  }

  /** Writes rows. Returns false if they are ahead of the log, or there is no room to queue them. */
  public boolean keep(Slice slice) {
    LogPoint log = Objects.requireNonNull(joined).log.frontier().point();
    if (!current
        || slice.snapshotTs() > log.closedTs()
        || queuedBytes + promisedBytes > settings.queueBytes()) {
      return false;
    }
    DiskJob job = new DiskJob.Keep(slice, log);
    promised = promised.with(slice.range());
    promisedBytes += job.bytes();
    flushDueNanos = Math.min(flushDueNanos, scheduler.nowNanos() + FETCHED_FLUSH_NANOS);
    enqueue(job);
    return true;
  }

  public void drop(KeyRange range) {
    if (isCurrent() && !report.coverage().within(range).isEmpty()) {
      enqueue(new DiskJob.Drop(range));
    }
  }

  /** The parts of a range that the disk neither has nor is about to write. */
  public List<KeyRange> gaps(KeyRange range) {
    List<KeyRange> gaps = new ArrayList<>();
    report.coverage().gaps(range).forEach(gap -> gaps.addAll(promised.gaps(gap)));
    return gaps;
  }

  public boolean holdsStartOf(KeyRange range) {
    return report.coverage().holder(range.indexId(), range.low()) != null;
  }

  /** The indexes of which it holds some rows. */
  public List<Integer> indexes() {
    return report.coverage().indexes();
  }

  /** Whether it has caught up, so that it can be read and can take rows in. */
  public boolean isCurrent() {
    return current;
  }

  /** Whether it is current, or may be expected to be soon. */
  public boolean isDependable() {
    boolean isIdle = current && !writing;
    boolean isResting = !attached && restNanos > 0;
    return isIdle || (!isResting && scheduler.nowNanos() - currentNanos < PATIENCE_NANOS);
  }

  /** Whether more rows should not be fetched for it just now. */
  public boolean isBacklogged() {
    return promisedBytes > settings.queueBytes() / 8;
  }

  public boolean isFull() {
    return report.bytes() >= report.roomBytes() / 10 * 9;
  }

  public long roomBytes() {
    return report.roomBytes();
  }

  /** The threads that may wait for the disk. */
  public Executor readers() {
    return settings.readers();
  }

  /** Reads something for each range on a loader's thread, and gives what was found. */
  public void read(
      UUID history,
      List<KeyRange> ranges,
      BiFunction<StoredRows, KeyRange, @Nullable Slice> reading,
      Consumer<List<Slice>> done) {
    if (readsUnderWay >= MAX_READS_UNDER_WAY) {
      scheduler.execute(() -> done.accept(List.of()));
      return;
    }
    readsUnderWay++;
    settings
        .loaders()
        .execute(
            () -> {
              List<Slice> slices = new ArrayList<>();
              DiskReader reader = openReader(history);
              for (KeyRange range : ranges) {
                Slice slice = reading.apply(reader, range);
                if (slice != null) {
                  slices.add(slice);
                }
              }
              scheduler.execute(
                  () -> {
                    readsUnderWay--;
                    done.accept(slices);
                  });
            });
  }

  /** Any thread that may block can ask. The rows are not ahead of any later frontier. */
  public ReadAhead openForQuery(UUID history) {
    return new ReadAhead(openReader(history), readers());
  }

  /** The newest rows of the blocks that are in memory. No thread waits to read them. */
  public StoredRows inMemory(UUID history) {
    return (range, descending, maxBytes) ->
        DiskReader.read(writer.view(history), range, descending, maxBytes, Reach.MEMORY);
  }

  private DiskReader openReader(UUID history) {
    int openedIn = starts.get();
    return new DiskReader(
        writer.view(history),
        reads,
        error -> scheduler.execute(unlessStartedAfresh(openedIn, () -> fail(error))));
  }

  /** Saves what has been written and closes the files. Any thread may ask. */
  public void close(Runnable done) {
    closing = true;
    settings
        .writer()
        .execute(
            () -> {
              writer.close();
              done.run();
            });
  }

  private void enqueue(DiskJob job) {
    queue.addLast(job);
    queuedBytes += job instanceof DiskJob.Keep ? 0 : job.bytes();
    while (queuedBytes > settings.queueBytes()) {
      forget(dequeue());
    }
  }

  private DiskJob dequeue() {
    DiskJob job = queue.removeFirst();
    queuedBytes -= job instanceof DiskJob.Keep ? 0 : job.bytes();
    if (job instanceof DiskJob.Apply(Frame frame)) {
      queueAfterTs = frame.closedTs();
    }
    return job;
  }

  private void forget(DiskJob job) {
    if (job instanceof DiskJob.Keep keep) {
      promised = promised.without(keep.slice().range());
      promisedBytes -= job.bytes();
    }
  }

  private void step() {
    long nowNanos = scheduler.nowNanos();
    if (joined == null || nowNanos < restUntilNanos) {
      return;
    }
    if (!attached) {
      if (!writing) {
        checkAndAttach(joined);
      }
    } else if (handedTs < queueAfterTs) {
      catchUp();
    } else if (!writing && (!queue.isEmpty() || nowNanos >= flushDueNanos)) {
      catchUp = null;
      List<DiskJob> jobs = new ArrayList<>();
      for (long bytes = 0; !queue.isEmpty() && bytes < MAX_HANDOVER_BYTES; ) {
        jobs.add(dequeue());
        bytes += jobs.getLast().bytes();
      }
      write(jobs);
    }
  }

  /** The rows may be from a run of home that has been undone since. */
  private void checkAndAttach(Joined now) {
    writing = true;
    int startedIn = starts.get();
    Consumer<Boolean> onVerdict =
        isSound -> scheduler.execute(unlessStartedAfresh(startedIn, () -> attach(now, isSound)));
    settings
        .writer()
        .execute(
            () -> {
              List<LogMark> marks = writer.marks();
              if (marks.isEmpty()) {
                onVerdict.accept(true);
              } else {
                scheduler.execute(
                    unlessStartedAfresh(startedIn, () -> now.lineage.check(marks, onVerdict)));
              }
            });
  }

  private void attach(Joined now, boolean isSound) {
    if (!isSound) {
      LOG.warn("Discarding the rows on the disk: the log after them is no longer kept");
      settings.writer().execute(writer::discard);
    }
    Frontier frontier = now.log.frontier();
    queue.clear();
    queuedBytes = 0;
    queueAfterTs = frontier.ts();
    Epochs epochs = now.lineage.epochs();
    onWriter(
        () -> writer.attach(now.history, epochs, frontier.ts(), frontier.catalog()),
        done -> {
          attached = true;
          handedTs = done.ts();
          flushDueNanos = scheduler.nowNanos() + LOG_FLUSH_NANOS;
        });
  }

  private void catchUp() {
    current = false;
    if (catchUp == null) {
      catchUp = new CatchUp(scheduler, pastLog, handedTs);
    }
    if (catchUp.isLost()) {
      LOG.warn("Discarding the rows on the disk: the log after {} is no longer kept", handedTs);
      settings.writer().execute(writer::discard);
      detach();
      return;
    }
    List<Frame> frames = writing ? List.of() : catchUp.take();
    catchUp.askUpTo(queueAfterTs);
    if (!frames.isEmpty()) {
      write(frames.stream().<DiskJob>map(DiskJob.Apply::new).toList());
    }
  }

  private void write(List<DiskJob> jobs) {
    for (DiskJob job : jobs) {
      if (job instanceof DiskJob.Apply(Frame frame)) {
        handedTs = Math.max(handedTs, frame.closedTs());
      }
    }
    long nowNanos = scheduler.nowNanos();
    boolean flushes = nowNanos >= flushDueNanos;
    if (flushes) {
      flushDueNanos = nowNanos + (promisedBytes > 0 ? FETCHED_FLUSH_NANOS : LOG_FLUSH_NANOS);
    }
    Lineage lineage = Objects.requireNonNull(joined).lineage;
    UUID epoch = lineage.epochs().current();
    List<LogMark> marks = lineage.marks();
    onWriter(
        () -> {
          writer.reach(epoch, marks);
          return writer.run(jobs, flushes);
        },
        _ -> jobs.forEach(this::forget));
  }

  private void onWriter(Supplier<Report> work, Consumer<Report> then) {
    writing = true;
    int startedIn = starts.get();
    settings
        .writer()
        .execute(() -> scheduler.execute(unlessStartedAfresh(startedIn, attempt(work, then))));
  }

  /** Does the work, and gives what the scheduler's thread should do about it. */
  private Runnable attempt(Supplier<Report> work, Consumer<Report> then) {
    try {
      Report done = work.get();
      return () -> {
        then.accept(done);
        onReport(done);
      };
    } catch (UncheckedIOException | UnusableException | SqlException e) {
      // What a failed job has left half done must not be saved.
      writer.discard();
      return () -> fail(e);
    }
  }

  private Runnable unlessStartedAfresh(int startedIn, Runnable task) {
    return () -> {
      if (starts.get() == startedIn && !closing) {
        task.run();
      }
    };
  }

  private void onReport(Report done) {
    writing = false;
    report = done;
    if (done.ts() >= queueAfterTs) {
      current = true;
      currentNanos = scheduler.nowNanos();
    }
    if (!current || queue.stream().anyMatch(DiskJob.Keep.class::isInstance)) {
      step();
    }
  }

  private void fail(RuntimeException error) {
    long nowNanos = scheduler.nowNanos();
    boolean hadRecovered = nowNanos - restUntilNanos > MAX_REST_NANOS;
    restNanos = Math.clamp(hadRecovered ? 0 : 2 * restNanos, MIN_REST_NANOS, MAX_REST_NANOS);
    restUntilNanos = nowNanos + restNanos;
    failures.increment();
    LOG.warn(
        "Doing without the disk for {} s, and then starting it afresh: {}",
        restNanos / Scheduler.SECONDS,
        error.toString());
    settings.writer().execute(writer::discard);
    detach();
  }

  private void detach() {
    starts.incrementAndGet();
    attached = false;
    current = false;
    writing = false;
    catchUp = null;
    report = NOTHING;
    promised = Spans.NONE;
    promisedBytes = 0;
    queue.clear();
    queuedBytes = 0;
    currentNanos = scheduler.nowNanos();
  }
}
