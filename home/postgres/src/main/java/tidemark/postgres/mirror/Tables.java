package tidemark.postgres.mirror;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.mirror.MirrorStatus.State;
import tidemark.postgres.mirror.MirrorStatus.TableStatus;
import tidemark.postgres.stream.Change;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.sql.catalog.Catalog;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Seal;

/**
 * The tables that are served or being copied, and what the next seal does to them. It belongs to
 * the sealer's thread, but for {@link #status}.
 *
 * <p>A table of which the stream has lost track is in {@link Doubt} until it has been compared with
 * PostgreSQL's. One that cannot be kept is dropped, and copied afresh under new index ids. One
 * whose indexes have changed stays served while its successor is copied.
 */
final class Tables {
  private static final Logger LOG = LoggerFactory.getLogger(Tables.class);

  /** Each new catalog costs the sites their results, so finished copies join it in groups. */
  private static final long JOIN_SPACING_NANOS = 500 * Scheduler.MILLIS;

  private static final long FIRST_RETRY_NANOS = Scheduler.SECONDS;
  private static final long LAST_RETRY_NANOS = 600 * Scheduler.SECONDS;

  /** As in a {@link Seal}. */
  record Batch(
      List<Delta> deltas, Seal.@Nullable Schema schema, @Nullable Set<Integer> keptIndexes) {}

  private record Setback(String reason, long pauseNanos, long untilNanos) {}

  private final Intake intake;
  private final Copier copier;
  private final long maxBytes;
  private final List<MirroredTable> all = new CopyOnWriteArrayList<>();
  private final Map<Long, List<MirroredTable>> byLeaf = new HashMap<>();
  private final Set<MirroredTable> changed = new LinkedHashSet<>();

  /** By shape, so that a table that has been altered is tried again at once. */
  private final Map<UUID, Setback> setbacks = new ConcurrentHashMap<>();

  private final BulkBudget bulkBudget = new BulkBudget(System.nanoTime());
  private final Comparisons comparisons;
  private final SelfCheck selfCheck;
  private ServerCatalog server;
  private volatile List<TableVerdict> verdicts;
  private boolean isRearranged = true;
  private long joinedNanos = System.nanoTime() - JOIN_SPACING_NANOS;
  private long bytes;

  Tables(
      Intake intake, Copier copier, ServerCatalog server, long maxBytes, Mirror.Counters counters) {
    comparisons = new Comparisons(copier, bulkBudget, counters, maxBytes);
    selfCheck = new SelfCheck(copier, comparisons);
    this.intake = intake;
    this.copier = copier;
    this.server = server;
    this.maxBytes = maxBytes;
    verdicts = TableVerdict.on(server);
    Map<UUID, Followable> sources = followableByShape();
    Set<Integer> vouched = Translation.servedIn(intake.catalog());
    for (Kept kept : Kept.decode(intake.sources())) {
      Followable source = sources.get(kept.shape());
      if (source != null) {
        MirroredTable table = MirroredTable.served(intake, source, kept);
        add(table);
        if (!vouched.contains(kept.indexIds().getFirst())) {
          doubt(table, Doubt.lostTrack("the stream has not been followed throughout"));
        }
      }
    }
  }

  /** Any thread may call it. */
  Verification verify() {
    return selfCheck.verify();
  }

  /** Stops serving a table until it has been compared with PostgreSQL's, and put right. */
  void doubt(MirroredTable table, Doubt doubt) {
    if (!table.isCopied() || table.isKeyless()) {
      drop(table, doubt.why());
      return;
    }
    if (table.isServed()) {
      LOG.info("Not serving {} until it has been compared: {}", table.name(), doubt.why());
    }
    table.endComparison();
    Doubt earlier = table.doubt();
    table.setDoubt(earlier == null ? doubt : earlier.and(doubt));
    table.setProgress("about to be compared");
    isRearranged = true;
  }

  ServerCatalog server() {
    return server;
  }

  void adopt(ServerCatalog newer) {
    server = newer;
    verdicts = TableVerdict.on(newer);
    isRearranged = true;
    Map<UUID, Followable> sources = followableByShape();
    setbacks.keySet().retainAll(sources.keySet());
    for (MirroredTable table : all) {
      Followable source = sources.get(table.shape());
      if (source == null || !(table.isCopied() || table.hasKeysOf(source))) {
        drop(table, "its definition, its file or its publication has changed");
      } else {
        table.describeAs(source);
      }
    }
  }

  /** Drops the tables of which the catalog may be newer than the rows. */
  void dropChangedSince(ServerCatalog earlier) {
    for (MirroredTable table : all) {
      ServerCatalog.Relation now = table.stored().source().table();
      if (!now.equals(earlier.tables().get(now.oid()))) {
        drop(table, "it keeps changing");
      }
    }
  }

  void apply(StreamedCommit commit) {
    for (long leaf : commit.spoiled()) {
      for (MirroredTable table : holdersOf(leaf)) {
        doubt(table, Doubt.lostTrack("one transaction has changed too much of it"));
      }
    }
    boolean isListed = bulkBudget.admits(commit, System.nanoTime());
    for (Change change : commit.changes()) {
      for (MirroredTable table : holdersOf(change.layout().table())) {
        try {
          changed.add(table);
          bytes += table.apply(commit.xid(), change);
          if (!isListed) {
            table.delta().countBulkRow();
          }
        } catch (SqlException e) {
          setBack(table, e);
        }
      }
      while (bytes > maxBytes) {
        MirroredTable largest =
            Collections.max(changed, Comparator.comparingLong(each -> each.delta().bytes()));
        bytes -= largest.delta().bytes();
        largest.discardDelta();
        doubt(largest, Doubt.lostTrack("too much of it has changed since the last seal"));
      }
    }
  }

  Batch gather(long walOffset) {
    settleCopies();
    List<Delta> deltas = changed.stream().map(MirroredTable::delta).toList();
    if (!isRearranged) {
      return new Batch(deltas, null, null);
    }
    Set<Integer> kept = new HashSet<>();
    all.forEach(table -> kept.addAll(table.stored().indexIds()));
    return new Batch(deltas, schemaIfChanged(walOffset), kept);
  }

  /** The store has the last batch, and PostgreSQL shows every commit in it. */
  void onSealed() {
    changed.forEach(MirroredTable::onSealed);
    changed.clear();
    bytes = 0;
    if (isRearranged || !setbacks.isEmpty()) {
      isRearranged = false;
      startCopies();
    }
    all.forEach(comparisons::maybeRepair);
    selfCheck.onSealed(all);
  }

  private void settleCopies() {
    long nowNanos = System.nanoTime();
    boolean mayJoin = nowNanos - joinedNanos >= JOIN_SPACING_NANOS;
    for (MirroredTable table : all) {
      SqlException failure = table.isCopied() ? null : table.failure();
      if (failure != null) {
        setBack(table, failure);
      } else if (mayJoin && !table.isCopied() && table.isWhole()) {
        serve(table);
        joinedNanos = nowNanos;
      } else if (table.isCopied()) {
        settleComparison(table, mayJoin, nowNanos);
      }
    }
  }

  private void settleComparison(MirroredTable table, boolean mayJoin, long nowNanos) {
    try {
      Comparisons.Outcome outcome = comparisons.settle(table);
      if (outcome != Comparisons.Outcome.NOTHING) {
        changed.add(table);
      }
      if (outcome == Comparisons.Outcome.FOUND_WRONG) {
        doubt(table, Doubt.wrong());
      } else if (outcome == Comparisons.Outcome.PROVED && mayJoin) {
        Comparison done = Objects.requireNonNull(table.comparison());
        LOG.info(
            "Serving {} again: {} rows compared, {} put right",
            table.name(),
            done.comparedRows(),
            done.correctedRows());
        table.setDoubt(null);
        table.endComparison();
        isRearranged = true;
        joinedNanos = nowNanos;
      }
    } catch (SqlException e) {
      setBack(table, e);
    }
  }

  private void serve(MirroredTable table) {
    all.stream()
        .filter(other -> other.isCopied() && other.shape().equals(table.shape()))
        .forEach(other -> drop(other, "a copy with its new indexes is ready"));
    try {
      table.serve();
      changed.add(table);
      isRearranged = true;
      LOG.info("Serving {}: {}", table.name(), table.progress());
    } catch (SqlException e) {
      setBack(table, e);
    }
  }

  private Seal.@Nullable Schema schemaIfChanged(long walOffset) {
    List<MirroredTable> copied =
        all.stream()
            .filter(MirroredTable::isCopied)
            .sorted(Comparator.comparing(table -> table.stored().indexIds().getFirst()))
            .toList();
    Catalog current = intake.catalog();
    int nextId =
        copied.stream()
            .flatMap(table -> table.stored().indexIds().stream())
            .reduce(current.nextId(), (next, id) -> Math.max(next, id + 1));
    Catalog catalog =
        Translation.catalog(
            server,
            copied.stream().map(MirroredTable::stored).toList(),
            copied.stream().filter(MirroredTable::isServed).map(MirroredTable::stored).toList(),
            walOffset,
            nextId);
    return Arrays.equals(catalog.withVersion(current.version()).encode(), current.encode())
        ? null
        : new Seal.Schema(catalog, Kept.encode(copied.stream().map(MirroredTable::kept).toList()));
  }

  private void startCopies() {
    Map<UUID, Followable> wanted = followableByShape();
    long nowNanos = System.nanoTime();
    for (MirroredTable table : all) {
      Followable source = wanted.get(table.shape());
      if (source != null && table.hasKeysOf(source)) {
        wanted.remove(table.shape());
        Setback setback = setbacks.get(table.shape());
        if (setback != null
            && table.isCopied()
            && nowNanos - setback.untilNanos > LAST_RETRY_NANOS) {
          setbacks.remove(table.shape());
        }
      }
    }
    wanted.forEach(
        (shape, source) -> {
          Setback setback = setbacks.get(shape);
          if (setback == null || nowNanos - setback.untilNanos >= 0) {
            MirroredTable table = MirroredTable.toCopy(intake, source, maxBytes);
            add(table);
            copier.copy(table);
          }
        });
  }

  private Map<UUID, Followable> followableByShape() {
    Map<UUID, Followable> sources = new LinkedHashMap<>();
    for (TableVerdict verdict : verdicts) {
      if (verdict instanceof Followable source && source.shape() != null) {
        sources.put(source.shape(), source);
      }
    }
    return sources;
  }

  private List<MirroredTable> holdersOf(long leaf) {
    return byLeaf.getOrDefault(leaf, List.of());
  }

  private void add(MirroredTable table) {
    all.add(table);
    for (Followable.Leaf leaf : table.stored().source().leaves()) {
      byLeaf.computeIfAbsent(leaf.table().oid(), _ -> new CopyOnWriteArrayList<>()).add(table);
    }
  }

  /** The cause may well be there still, so each further try waits twice as long. */
  private void setBack(MirroredTable table, SqlException cause) {
    Setback last = setbacks.get(table.shape());
    long pauseNanos =
        last == null ? FIRST_RETRY_NANOS : Math.min(2 * last.pauseNanos, LAST_RETRY_NANOS);
    setbacks.put(
        table.shape(), new Setback(cause.getMessage(), pauseNanos, System.nanoTime() + pauseNanos));
    drop(table, cause.getMessage());
  }

  private void drop(MirroredTable table, String why) {
    if (table.isCopied()) {
      LOG.info("No longer serving this copy of {}: {}", table.name(), why);
    }
    table.abandon();
    all.remove(table);
    for (Followable.Leaf leaf : table.stored().source().leaves()) {
      byLeaf.computeIfPresent(
          leaf.table().oid(),
          (_, holders) -> holders.remove(table) && holders.isEmpty() ? null : holders);
    }
    changed.remove(table);
    bytes = changed.stream().mapToLong(each -> each.delta().bytes()).sum();
    isRearranged = true;
  }

  List<TableStatus> status() {
    Map<UUID, MirroredTable> oldest = new HashMap<>();
    all.forEach(table -> oldest.putIfAbsent(table.shape(), table));
    return verdicts.stream()
        .map(verdict -> status(verdict, oldest))
        .sorted(Comparator.comparing(TableStatus::name))
        .toList();
  }

  private TableStatus status(TableVerdict verdict, Map<UUID, MirroredTable> tables) {
    String name = verdict.table().name().toString();
    if (verdict instanceof TableVerdict.PassedThrough passed) {
      return new TableStatus(name, State.PASSED_THROUGH, passed.reason());
    }
    UUID shape = ((Followable) verdict).shape();
    if (shape == null) {
      return new TableStatus(
          name, State.COPYING, "waiting to be published, or for a bulk change to end");
    }
    MirroredTable table = tables.get(shape);
    Setback setback = setbacks.get(shape);
    if (table != null) {
      Doubt doubt = table.doubt();
      String cause = doubt == null ? "" : ", as " + doubt.why();
      return table.isServed()
          ? new TableStatus(name, State.SERVED, "")
          : new TableStatus(name, State.COPYING, table.progress() + cause);
    }
    return setback == null
        ? new TableStatus(name, State.COPYING, "about to start")
        : new TableStatus(name, State.PASSED_THROUGH, "suspended for now: " + setback.reason);
  }
}
