package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.IndexAudit;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * The steps of one {@link Comparison}. It reads PostgreSQL's pages, which finds the rows that are
 * wrong or missing. It then sweeps the store for keys that were on no page, and looks those up,
 * which finds the rows that should not be there.
 *
 * <p>Of a table that is served, it lastly holds the secondary indexes against the primary one.
 */
final class TableCheck {
  /** At leisure, PostgreSQL works for under 1.5% of the time, and this process for under 10%. */
  private static final int REST_PER_QUERY = 66;

  private static final int REST_PER_STEP = 9;
  private static final int KEYS_PER_SWEEP = 50_000;
  private static final int KEY_BYTES_PER_SWEEP = 2 << 20;

  /** In a hurry a step reads so many ranges of pages, and reports once. */
  private static final int RANGES_PER_STEP = 4;

  private static final long URGENT_RANGE_BYTES = 6 << 20;

  /** The store's keys after one and up to another. Null is no bound. */
  private record Stretch(@Nullable RowKey after, byte @Nullable [] last) {}

  private final Copier copier;
  private final MirroredTable mirrored;
  private final Intake intake;
  private final Comparison comparison;
  private final boolean isUrgent;
  private final Table table;
  private final Table storedTable;

  private final PageReader reader;
  private final List<Leaf> leaves;

  // Guarded by this.
  private final ArrayDeque<Selection> unread = new ArrayDeque<>();
  private List<Selection> ranges = List.of();
  private int comparedRanges;
  private int busyLanes;
  private final ArrayDeque<Stretch> unswept = new ArrayDeque<>();

  /** A key of each range of pages. They divide the store's keys about evenly. */
  private final TreeSet<byte[]> landmarks = new TreeSet<>(Arrays::compareUnsigned);

  private boolean mayHaveExtraRows = true;

  /** How long the current step has spent at home. At leisure there is one step at a time. */
  private volatile long homeNanos;

  private volatile long sealNanos;

  TableCheck(
      Copier copier,
      MirroredTable mirrored,
      Intake intake,
      Comparison comparison,
      boolean isUrgent) {
    this.copier = copier;
    this.mirrored = mirrored;
    this.intake = intake;
    this.comparison = comparison;
    this.isUrgent = isUrgent;
    table = mirrored.table();
    storedTable = mirrored.storedTable();

    reader = new PageReader(mirrored);
    leaves = mirrored.stored().source().leaves();
  }

  /** Of a table that the stream has followed throughout. */
  void startCheck() {
    if (mirrored.isKeyless()) {
      schedule(this::compareAtOnce, () -> auditIndexes(comparison::onRead));
    } else {
      copier.schedule(comparison, 0, link -> divide(link, leaves));
    }
  }

  /** If leaves are named, the store is right but for lacking their rows. */
  void startRepair(@Nullable Set<Long> addedLeaves) {
    List<Leaf> wanted =
        leaves.stream()
            .filter(leaf -> addedLeaves == null || addedLeaves.contains(leaf.table().oid()))
            .toList();
    synchronized (this) {
      mayHaveExtraRows = addedLeaves == null;
    }

    awaitWriters(new EarlierWriters(wanted), wanted, 0);
  }

  private void awaitWriters(EarlierWriters writers, List<Leaf> wanted, long delayNanos) {
    copier.schedule(
        comparison,
        delayNanos,
        link -> {
          if (writers.haveEnded(link)) {
            // The first seal takes their commits, and by the second no window counts them as new.
            afterSeal(
                () ->
                    afterSeal(() -> copier.schedule(comparison, 0, next -> divide(next, wanted))));
          } else {
            mirrored.setProgress(EarlierWriters.WAITING);
            awaitWriters(writers, wanted, EarlierWriters.POLL_NANOS);
          }
        });
  }

  private void divide(Link link, List<Leaf> wanted) throws SQLException {
    long startNanos = copier.nowNanos();
    List<Selection> all =
        Selection.pages(
            link, remaining(wanted), isUrgent ? URGENT_RANGE_BYTES : Selection.RANGE_BYTES);

    synchronized (this) {
      unread.addAll(all);
      ranges = all;
    }
    copier.later(
        restNanos(copier.nowNanos() - startNanos, 0),
        () -> runAll(this::nextRange, () -> afterSeal(this::seekExtraRows)));
  }

  /**
   * Changed rows lie together, so a step takes no more ranges once it has found many. Nor does it
   * while several tables wait for a turn.
   */
  private Copier.@Nullable Step nextRange() {
    List<Selection> taken = new ArrayList<>();
    if (!takeRange(taken)) {
      return null;
    }
    return link -> {
      try (Findings findings = newFindings()) {
        for (int i = 0;
            i < taken.size() || (!findings.areMany() && !copier.isContested() && takeRange(taken));
            i++) {
          compareRange(link, taken.get(i), findings);
        }
        report(findings);
      }
    };
  }

  private synchronized boolean takeRange(List<Selection> taken) {
    if (unread.isEmpty() || taken.size() == (isUrgent ? RANGES_PER_STEP : 1)) {
      return false;
    }
    int percent = (int) (100L * (ranges.size() - unread.size()) / ranges.size());
    mirrored.setProgress(String.format(Locale.ROOT, "%d%% compared", percent));
    return taken.add(unread.remove());
  }

  private void compareRange(Link link, Selection range, Findings findings)
      throws SQLException, InterruptedException {
    if (mirrored.hasLeaf(range.leaf())) {
      PageReader.lock(link, range.leaf());
      compare(link, range, findings, newKeyNoter(), /* reportsAll= */ false);
    }
    synchronized (this) {
      comparedRanges++;
    }
  }

  /** For the keys of one range of pages. */
  private Consumer<RowKey> newKeyNoter() {
    boolean[] isFirst = {true};
    return key -> {
      comparison.seen.add(key);
      if (isFirst[0]) {
        isFirst[0] = false;
        synchronized (this) {
          landmarks.add(key.bytes());
        }
      }
    };
  }

  /** By now the rows that moved to other pages while those were read are durable. */
  private synchronized void seekExtraRows() {
    if (mayHaveExtraRows) {
      sweep();
    } else {
      finish();
    }
  }

  private synchronized void sweep() {
    RowKey after = null;
    for (byte[] landmark : landmarks) {
      unswept.add(new Stretch(after, landmark));
      after = new RowKey(landmark);
    }
    unswept.add(new Stretch(after, null));
    runAll(this::nextStretch, () -> auditIndexes(this::finish));
  }

  /** A repair leaves this to the self-check, since its corrections go to every index. */
  private void auditIndexes(Runnable next) {
    if (comparison.trustsStore()) {
      audit(new IndexAudit(table), next);
    } else {
      next.run();
    }
  }

  private void audit(IndexAudit audit, Runnable next) {
    if (audit.wrongEntries() > 0) {
      comparison.onWrongEntries(audit.wrongEntries());
    } else if (audit.isOver()) {
      next.run();
    } else {
      schedule(
          _ -> {
            long startNanos = copier.nowNanos();
            intake.advance(audit);
            homeNanos = copier.nowNanos() - startNanos;
          },
          () -> audit(audit, next));
    }
  }

  private void finish() {
    afterSeal(
        () -> {
          comparison.onRead();
          copier.schedule(comparison, 0, this::clearSuspects);
        });
  }

  private synchronized Copier.@Nullable Step nextStretch() {
    Stretch stretch = unswept.poll();
    return stretch == null ? null : link -> sweep(link, stretch);
  }

  private void sweep(Link link, Stretch stretch) throws SQLException, InterruptedException {
    long startNanos = copier.nowNanos();
    List<RowKey> unseen = new ArrayList<>();
    List<Stretch> rest = new ArrayList<>();
    int[] count = {0};
    long[] unseenBytes = {0};
    try (Intake.Head head = intake.head()) {
      head.forEachDurableKey(
          table,
          stretch.after,
          key -> {
            if (stretch.last != null && Arrays.compareUnsigned(key.bytes(), stretch.last) > 0) {
              return false;
            }
            if (!comparison.seen.contains(key) && !isGone(head, key)) {
              unseen.add(key);
              unseenBytes[0] += key.bytes().length;
            }
            if (++count[0] == KEYS_PER_SWEEP
                || unseenBytes[0] > KEY_BYTES_PER_SWEEP
                || (!isUrgent && unseen.size() == Selection.MAX_KEYS)) {
              rest.add(new Stretch(key, stretch.last));
            }
            return rest.isEmpty();
          });
    }
    homeNanos = copier.nowNanos() - startNanos;
    lookUp(link, unseen, /* reportsAll= */ false);
    synchronized (this) {
      unswept.addAll(rest);
    }
  }

  /** The rows of a dropped partition are on no page, and are deleted anyway. */
  private boolean isGone(Intake.Head head, RowKey key) {
    byte[] row = table.goneParts().isEmpty() ? null : head.row(table, key);
    return row != null && table.isGone(row, 0);
  }

  /** It goes on until the table is served, since a suspect may still turn up. */
  private void clearSuspects(Link link) throws SQLException, InterruptedException {
    List<RowKey> keys = comparison.suspects(Selection.MAX_KEYS);
    lookUp(link, keys, /* reportsAll= */ true);
    copier.schedule(
        comparison, keys.isEmpty() ? EarlierWriters.POLL_NANOS : 0, this::clearSuspects);
  }

  private void lookUp(Link link, List<RowKey> keys, boolean reportsAll)
      throws SQLException, InterruptedException {
    if (keys.isEmpty()) {
      return;
    }
    Set<RowKey> absent = new HashSet<>(keys);
    try (Findings findings = newFindings()) {
      for (Selection selection : Selection.keys(remaining(leaves), table, keys)) {
        PageReader.lock(link, selection.leaf());
        compare(link, selection, findings, absent::remove, reportsAll);
      }
      findings.addAbsent(absent);
      report(findings);
    }
  }

  private List<Leaf> remaining(List<Leaf> some) {
    return some.stream().filter(mirrored::hasLeaf).toList();
  }

  /** Rows that have no key cannot be looked up, so one snapshot must have them all. */
  private void compareAtOnce(Link link) throws SQLException, InterruptedException {
    try (Findings findings = newFindings();
        Intake.Head head = intake.head()) {
      Set<RowKey> absent = new HashSet<>();
      head.forEachDurableKey(table, null, absent::add);
      PageReader.lock(link, leaves.getFirst());
      compare(
          link,
          Selection.all(leaves.getFirst()),
          findings,
          absent::remove,
          /* reportsAll= */ false);
      findings.addAbsent(absent);
      report(findings);
    }
  }

  /** Ends the transaction in which the table has been locked. */
  private void compare(
      Link link, Selection selection, Findings findings, Consumer<RowKey> onKey, boolean reportsAll)
      throws SQLException, InterruptedException {
    long count =
        reader.read(
            link,
            selection,
            (pieces, isLocked) -> {
              long startNanos = copier.nowNanos();
              lookUpAtHome(pieces, findings, onKey, reportsAll);
              homeNanos = copier.nowNanos() - startNanos;
              findings.reportIfMany(isLocked);
            });
    comparison.onCompared(count);
  }

  private void lookUpAtHome(
      List<Delta> pieces, Findings findings, Consumer<RowKey> onKey, boolean reportsAll) {
    try (Intake.Head head = intake.head()) {
      for (Delta piece : pieces) {
        head.forEachRow(
            table,
            piece.keys(),
            (key, stored) -> {
              onKey.accept(key);
              byte[] read = piece.row(key);
              if (reportsAll || !mirrored.isSameRow(stored, read)) {
                findings.add(key, stored, read);
              }
            });
      }
    }
  }

  private Findings newFindings() {
    return new Findings(copier, intake, comparison, storedTable, isUrgent);
  }

  private void report(Findings findings) throws SQLException, InterruptedException {
    findings.report(/* isLocked= */ false);
    sealNanos = findings.sealNanos();
  }

  private void afterSeal(Runnable next) {
    copier.afterSeal(comparison, isUrgent, next);
  }

  /** Takes steps until there are none, several at a time if it is urgent. */
  private void runAll(Supplier<Copier.@Nullable Step> steps, Runnable next) {
    // Some long steps must be waiting, or each turn that ends would go to another table.
    int lanes = hasLongSteps() ? Copier.LANES + 2 : isUrgent ? Copier.LANES : 1;
    synchronized (this) {
      busyLanes = lanes;
    }
    for (int i = 0; i < lanes; i++) {
      runLane(steps, next);
    }
  }

  private synchronized void runLane(Supplier<Copier.@Nullable Step> steps, Runnable next) {
    Copier.Step step = steps.get();
    if (step != null) {
      schedule(step, () -> runLane(steps, next));
    } else if (--busyLanes == 0) {
      next.run();
    }
  }

  /** Takes a step, and rests before the next. */
  private synchronized void schedule(Copier.Step step, Runnable next) {
    Copier.Step timed =
        link -> {
          homeNanos = 0;
          sealNanos = 0;
          long startNanos = copier.nowNanos();
          step.run(link);
          long queryNanos = copier.nowNanos() - startNanos - homeNanos - sealNanos;
          copier.later(restNanos(queryNanos, homeNanos), next);
        };
    if (hasLongSteps()) {
      List<Long> awaited =
          comparison.trustsStore()
              ? List.of()
              : leaves.stream().map(leaf -> leaf.table().oid()).toList();
      copier.scheduleLong(comparison, awaited, Math.max(0, ranges.size() - comparedRanges), timed);
    } else {
      copier.schedule(comparison, 0, timed);
    }
  }

  private synchronized boolean hasLongSteps() {
    return isUrgent && ranges.size() > 1;
  }

  private long restNanos(long queryNanos, long atHomeNanos) {
    return isUrgent
        ? 0
        : Math.max(REST_PER_QUERY * queryNanos, REST_PER_STEP * (queryNanos + atHomeNanos));
  }
}
