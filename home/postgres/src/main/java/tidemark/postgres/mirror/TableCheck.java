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
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * The steps of one {@link Comparison}. It reads PostgreSQL's pages, which finds the rows that are
 * wrong or missing. It then sweeps the store for keys that were on no page, and looks those up,
 * which finds the rows that should not be there.
 */
final class TableCheck {
  /** At leisure, PostgreSQL works for under 1.5% of the time, and this process for under 10%. */
  private static final int REST_PER_QUERY = 66;

  private static final int REST_PER_STEP = 9;
  private static final int KEYS_PER_SWEEP = 50_000;

  /** The store's keys after one and up to another. Null is no bound. */
  private record Stretch(@Nullable RowKey after, byte @Nullable [] last) {}

  private final Copier copier;
  private final MirroredTable mirrored;
  private final Intake intake;
  private final Comparison comparison;
  private final boolean isUrgent;
  private final Table table;
  private final PageReader reader;
  private final List<Leaf> leaves;

  // Guarded by this.
  private final ArrayDeque<Selection> unread = new ArrayDeque<>();
  private int ranges;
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
    reader = new PageReader(mirrored);
    leaves = mirrored.stored().source().leaves();
  }

  /** Of a table that the stream has followed throughout. */
  void startCheck() {
    if (mirrored.isKeyless()) {
      schedule(this::compareAtOnce, comparison::onRead);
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
            divide(link, wanted);
          } else {
            mirrored.setProgress(EarlierWriters.WAITING);
            awaitWriters(writers, wanted, EarlierWriters.POLL_NANOS);
          }
        });
  }

  private void divide(Link link, List<Leaf> wanted) throws SQLException {
    long startNanos = System.nanoTime();
    List<Selection> all = Selection.pages(link, wanted);
    synchronized (this) {
      unread.addAll(all);
      ranges = all.size();
    }
    copier.later(
        restNanos(System.nanoTime() - startNanos, 0),
        () -> runAll(this::nextRange, () -> afterSeal(this::sweep)));
  }

  private synchronized Copier.@Nullable Step nextRange() {
    Selection range = unread.poll();
    if (range == null) {
      return null;
    }
    int percent = (int) (100L * (ranges - unread.size() - 1) / ranges);
    mirrored.setProgress(String.format(Locale.ROOT, "%d%% compared", percent));
    return link -> {
      try (Comparison.Window window = comparison.open()) {
        List<RowKey> first = new ArrayList<>();
        Consumer<RowKey> onKey =
            key -> {
              comparison.seen.add(key);
              if (first.isEmpty()) {
                first.add(key);
              }
            };
        compare(link, range, window, onKey, /* reportsAll= */ false);
        synchronized (this) {
          first.forEach(key -> landmarks.add(key.bytes()));
        }
      }
    };
  }

  /** By now the rows that moved to other pages while those were read are durable. */
  private synchronized void sweep() {
    if (mayHaveExtraRows) {
      RowKey after = null;
      for (byte[] landmark : landmarks) {
        unswept.add(new Stretch(after, landmark));
        after = new RowKey(landmark);
      }
      unswept.add(new Stretch(after, null));
    }
    runAll(
        this::nextStretch,
        () ->
            afterSeal(
                () -> {
                  comparison.onRead();
                  copier.schedule(comparison, 0, this::clearSuspects);
                }));
  }

  private synchronized Copier.@Nullable Step nextStretch() {
    Stretch stretch = unswept.poll();
    return stretch == null ? null : link -> sweep(link, stretch);
  }

  private void sweep(Link link, Stretch stretch) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    List<RowKey> unseen = new ArrayList<>();
    List<Stretch> rest = new ArrayList<>();
    int[] count = {0};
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
            }
            if (++count[0] == KEYS_PER_SWEEP || unseen.size() == Selection.MAX_KEYS) {
              rest.add(new Stretch(key, stretch.last));
            }
            return rest.isEmpty();
          });
    }
    homeNanos = System.nanoTime() - startNanos;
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
    try (Comparison.Window window = comparison.open()) {
      for (Selection selection : Selection.keys(leaves, table, keys)) {
        compare(link, selection, window, absent::remove, reportsAll);
      }
      reportAbsent(window, absent);
    }
  }

  /** Rows that have no key cannot be looked up, so one snapshot must have them all. */
  private void compareAtOnce(Link link) throws SQLException, InterruptedException {
    try (Comparison.Window window = comparison.open();
        Intake.Head head = intake.head()) {
      Set<RowKey> absent = new HashSet<>();
      head.forEachDurableKey(table, null, absent::add);
      Selection all = Selection.all(leaves.getFirst());
      compare(link, all, window, absent::remove, /* reportsAll= */ false);
      reportAbsent(window, absent);
    }
  }

  private void compare(
      Link link,
      Selection selection,
      Comparison.Window window,
      Consumer<RowKey> onKey,
      boolean reportsAll)
      throws SQLException, InterruptedException {
    PageReader.lock(link, selection.leaf());
    long count =
        reader.read(
            link,
            selection,
            (pieces, isLocked) -> {
              long startNanos = System.nanoTime();
              Delta differing = new Delta(table);
              try (Intake.Head head = intake.head()) {
                for (Delta piece : pieces) {
                  head.forEachRow(
                      table,
                      piece.keys(),
                      (key, stored) -> {
                        onKey.accept(key);
                        byte[] read = piece.row(key);
                        if (reportsAll || !mirrored.isSameRow(stored, read)) {
                          differing.put(key, read);
                        }
                      });
                }
              }
              homeNanos = System.nanoTime() - startNanos;
              report(window, differing, isLocked);
            });
    comparison.onCompared(count);
  }

  private void reportAbsent(Comparison.Window window, Set<RowKey> keys)
      throws SQLException, InterruptedException {
    Delta absent = new Delta(table);
    keys.forEach(key -> absent.put(key, null));
    report(window, absent, /* isLocked= */ false);
  }

  /** Most of what differs in a table that is followed has only just changed. */
  private void report(Comparison.Window window, Delta rows, boolean isLocked)
      throws SQLException, InterruptedException {
    if (rows.size() > 0) {
      long startNanos = System.nanoTime();
      intake.awaitRoomToCopy();
      copier.awaitSeal(comparison, isUrgent, isLocked);
      comparison.report(window, rows);
      sealNanos = System.nanoTime() - startNanos;
    }
  }

  private void afterSeal(Runnable next) {
    copier.schedule(
        comparison,
        0,
        _ -> {
          copier.awaitSeal(comparison, isUrgent, /* isLocked= */ false);
          next.run();
        });
  }

  /** Takes steps until there are none, several at a time if it is urgent. */
  private void runAll(Supplier<Copier.@Nullable Step> steps, Runnable next) {
    int lanes = isUrgent ? Copier.WORKERS : 1;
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
  private void schedule(Copier.Step step, Runnable next) {
    copier.schedule(
        comparison,
        0,
        link -> {
          homeNanos = 0;
          sealNanos = 0;
          long startNanos = System.nanoTime();
          step.run(link);
          long queryNanos = System.nanoTime() - startNanos - homeNanos - sealNanos;
          copier.later(restNanos(queryNanos, homeNanos), next);
        });
  }

  private long restNanos(long queryNanos, long atHomeNanos) {
    return isUrgent
        ? 0
        : Math.max(REST_PER_QUERY * queryNanos, REST_PER_STEP * (queryNanos + atHomeNanos));
  }
}
