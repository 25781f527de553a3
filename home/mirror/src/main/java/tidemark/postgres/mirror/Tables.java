package tidemark.postgres.mirror;

import static java.util.function.Predicate.not;

import java.sql.SQLException;
import java.util.ArrayList;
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
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.Touch;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Judgements;
import tidemark.postgres.catalog.KeptEntries;
import tidemark.postgres.catalog.RowBasis;
import tidemark.postgres.catalog.RowFate;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.Survey;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.catalog.TakeOutList;
import tidemark.postgres.catalog.TakingOut;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.catalog.Translation.Stored;
import tidemark.postgres.connect.Link;
import tidemark.postgres.mirror.MirrorStatus.State;
import tidemark.postgres.mirror.MirrorStatus.TableStatus;
import tidemark.postgres.seal.ResumePoint;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.Change;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.TakenOut;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Seal;
import tidemark.store.intake.UnstorableRows;

/**
 * The tables that are served or being copied, and what the next seal does to them. It belongs to
 * the sealer's thread, but for {@link #status}.
 *
 * <p>A table of which the stream has lost track is in {@link Discrepancy} until it has been
 * compared with PostgreSQL's. One that cannot be kept is dropped, and copied afresh under new index
 * ids.
 */
final class Tables {
  private static final Logger LOG = LoggerFactory.getLogger(Tables.class);

  static final String TOO_MUCH = "too much of it has changed since the last seal";

  /** A new catalog costs time in proportion to all tables, so finished copies join it in groups. */
  private static final int JOIN_SPACING_PER_COST = 10;

  private static final long LEAST_JOIN_SPACING_NANOS = 20 * Scheduler.MILLIS;
  private static final long MOST_JOIN_SPACING_NANOS = 2 * Scheduler.SECONDS;

  private static final long HORIZON_SPACING_NANOS = 100 * Scheduler.MILLIS;
  private static final long SCANS_PERIOD_NANOS = 3 * Scheduler.SECONDS;
  private static final long FIRST_RETRY_NANOS = Scheduler.SECONDS;
  private static final long LAST_RETRY_NANOS = 600 * Scheduler.SECONDS;

  /** A copy starts again at any change of a partition, and a slower comparison does not. */
  private static final int MAX_BROKEN_COPIES = 2;

  /** The touches that end every answer which sites keep from PostgreSQL. */
  private static final List<Integer> ALL_ANSWERS = List.of(Touch.SOME_TABLES, Touch.CATALOG);

  /** As in a {@link Seal}. */
  record Batch(
      List<Delta> deltas,
      Seal.@Nullable Schema schema,
      @Nullable Set<Integer> keptIndexes,
      List<Integer> touched) {}

  /** How the last reading of the catalog stands to the stream. */
  private enum Standing {
    /** It is later than the heartbeat that is about to be sealed. */
    BEYOND,
    /** It may be later than any commit before the next heartbeat. */
    AHEAD,
    /**
     * Likewise, but those commits are being sealed, with no name leading to a table on which that
     * may bear.
     */
    WITHHOLDING,
    /** A heartbeat that followed it has been sealed. */
    PASSED
  }

  /**
   * With the catalog, the survey and what is taken out, it decides what a seal's schema holds. A
   * table keeps its array of bytes for as long as they hold.
   */
  private record Makings(
      List<Stored> stored, List<Stored> served, List<byte[]> kept, long walOffset) {}

  private record Setback(@Nullable UUID shape, String reason, long pauseNanos, long untilNanos) {}

  private final Intake intake;
  private final Link link;
  private final Copier copier;
  private final TableDrafts tableDrafts;
  private final LongSupplier horizonXid;

  private final Survey survey;
  private final long maxBytes;
  private final List<MirroredTable> all = new CopyOnWriteArrayList<>();
  private final Map<Long, MirroredTable> byLeaf = new HashMap<>();
  private final Set<MirroredTable> changed = new LinkedHashSet<>();

  /** Those that may need something of a seal although the stream has left them alone. */
  private final Set<MirroredTable> restless = new LinkedHashSet<>();

  /** By table. One that has been altered is tried again at once. */
  private final Map<Long, Setback> setbacks = new ConcurrentHashMap<>();

  /** By partitioned table, how many copies have been given up since the last that ended. */
  private final Map<Long, Integer> brokenCopies = new HashMap<>();

  private final BulkBudget bulkBudget;
  private final Comparisons comparisons;
  private final SelfCheck selfCheck;
  private final Judgements judgements = new Judgements();
  private final KeptEntries keptEntries = new KeptEntries();
  private final Redefinitions redefinitions = new Redefinitions();
  private volatile ServerCatalog server;
  private volatile List<TableVerdict> verdicts;
  private volatile TakingOut takingOut;

  /** Those of the verdicts' tables that can be followed, by id. */
  private Map<Long, Followable> sources = Map.of();

  private long newestFile;
  private boolean isRearranged = true;
  private Standing standing = Standing.AHEAD;

  /** From the last one that a sealed heartbeat followed; none if there is no such one. */
  private final List<LateCatalog.Judged> readings = new ArrayList<>();

  /** The tables that the catalog may show as they were after the heartbeat of the coming seal. */
  private final Set<Long> aheadOfStream = new HashSet<>();

  /** Those whose rows may not be served under that catalog, although they can be followed. */
  private final Set<Long> withheld = new HashSet<>();

  /** What the sites' catalog was last made of; null if it has to be made again. */
  private @Nullable Makings makings;

  private long joinSpacingNanos = LEAST_JOIN_SPACING_NANOS;
  private long joinedNanos;
  private long raisedNanos;
  private long scansReadNanos;
  private long bytes;

  Tables(
      Intake intake,
      Link link,
      Copier copier,
      TableDrafts tableDrafts,
      LongSupplier horizonXid,
      ServerCatalog server,
      long maxBytes,
      TakeOutList takeOutList,
      Mirror.Counters counters)
      throws SQLException {
    scansReadNanos = copier.nowNanos();
    joinedNanos = scansReadNanos - joinSpacingNanos;
    raisedNanos = scansReadNanos - HORIZON_SPACING_NANOS;
    bulkBudget = new BulkBudget(scansReadNanos);
    comparisons = new Comparisons(copier, bulkBudget, counters, maxBytes);
    selfCheck = new SelfCheck(copier, comparisons);
    this.intake = intake;
    this.link = link;
    this.copier = copier;
    this.tableDrafts = tableDrafts;
    this.horizonXid = horizonXid;

    survey = new Survey(copier.url);
    this.server = server;
    this.maxBytes = maxBytes;
    takingOut = new TakingOut(takeOutList, server);
    verdicts = judgements.on(server);
    onJudged();
    UnreadIndexes unread = new UnreadIndexes(link, sources.values());
    ResumePoint place = ResumePoint.decode(intake.position());
    Anchor anchor = place.anchor();
    RecentLabels recentLabels = new RecentLabels(link);
    Set<Integer> vouched = Translation.servedIn(intake.catalog());
    vouched.addAll(place.withheld());
    for (Kept kept : Kept.decode(intake.sources())) {
      Followable source = sources.get(kept.basis().table());
      if (source != null && place.heavy().contains(kept.primaryIndexId())) {
        LOG.warn(
            "Copying {} again, since the last leader stopped during a large change of it",
            source.table().name());
      } else if (source != null && new RowFate(kept.basis(), source.basis()).keepsRows()) {
        MirroredTable table = MirroredTable.served(intake, source, kept, unread.of(source));
        table.describeAs(source, link);
        RowBasis settled = recentLabels.leftOutOf(kept.basis());
        if (settled != null && anchor != null) {
          table.arrivals().resumeLabels(settled, anchor.xid());
        }
        add(table);
        if (!vouched.contains(kept.primaryIndexId())) {
          discrepancy(table, Discrepancy.lostTrack("the stream has not been followed throughout"));
        }
      }
    }
  }

  /**
   * The first reading shows the catalog as it has been since before the last seal. So a backlog can
   * be sealed in parts, as it could have been by the leader that made that seal.
   */
  void onCatalogOlderThanLastSeal() {
    if (all.stream().noneMatch(MirroredTable::isAltered)) {
      standing = Standing.PASSED;
      readings.add(new LateCatalog.Judged(server, verdicts));
    }
  }

  /** Any thread may call it. */
  Verification verify() {
    return selfCheck.verify();
  }

  /** Stops serving a table until it has been compared with PostgreSQL's, and put right. */
  void discrepancy(MirroredTable table, Discrepancy discrepancy) {
    if (!table.isCopied() || table.isKeyless()) {
      drop(table, discrepancy.why());
      return;
    }
    if (table.leavesForLater(discrepancy)) {
      return;
    }
    if (table.isServed()) {
      LOG.info("Not serving {} until it has been compared: {}", table.name(), discrepancy.why());
    }
    table.endComparison();
    Discrepancy earlier = table.discrepancy();
    table.setDoubt(earlier == null ? discrepancy : earlier.and(discrepancy));
    table.setProgress("about to be compared");
    isRearranged = true;
  }

  /** The table that takes the changes of a table or partition, if any does. */
  @Nullable MirroredTable ofLeaf(long leaf) {
    return byLeaf.get(leaf);
  }

  /** Only just after a seal. */
  List<MirroredTable> partlyUnpublished() {
    return restless.stream().filter(MirroredTable::hasUnpublishedHeap).toList();
  }

  ServerCatalog server() {
    return server;
  }

  /** If it is ahead, no heartbeat follows it, so the tables that it changes miss the next seal. */
  void adopt(ServerCatalog newer, boolean isAhead) throws SQLException {
    Map<Long, Followable> earlier = sources;
    redefinitions.add(server, newer);
    withheld.clear();
    if (isAhead) {
      withheld.addAll(LateCatalog.unsettledTables(server, newer));
    }
    server = newer;

    standing = isAhead ? Standing.BEYOND : Standing.AHEAD;
    verdicts = judgements.on(newer);
    onJudged();
    if (!readings.isEmpty()) {
      readings.add(new LateCatalog.Judged(newer, verdicts));
    }
    isRearranged = true;
    aheadOfStream.clear();
    sources.forEach(
        (oid, source) -> {
          if (isAhead && !source.isAsBefore(earlier.get(oid))) {
            aheadOfStream.add(oid);
          }
        });
    setbacks
        .entrySet()
        .removeIf(
            each -> {
              Followable source = sources.get(each.getKey());
              return source == null || !Objects.equals(source.shape(), each.getValue().shape);
            });
    brokenCopies.keySet().retainAll(sources.keySet());
    List<MirroredTable> stirred = all.stream().filter(this::isStirred).toList();
    stirred.forEach(this::stopListening);
    for (MirroredTable table : stirred) {
      Followable source = sources.get(table.oid());
      if (source == null || !table.canBecome(source)) {
        drop(table, "its key or the type of a column has changed, or it cannot be followed");
        continue;
      }
      table.describeAs(source, link);
      boolean isChanging = aheadOfStream.contains(table.oid());
      if (isChanging && !table.isCopied()) {
        drop(table, "it keeps changing");
      } else {
        table.setConfirmed(!isChanging);
        listen(table);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A table that has not changed keeps its verdict.
  private boolean isStirred(MirroredTable table) {
    return !table.isAtRest()
        || sources.get(table.oid()) != table.stored().source()
        || aheadOfStream.contains(table.oid());
  }

  /** Takes a commit with the token of its end. */
  void apply(StreamedCommit commit, long ts) {
    for (long leaf : commit.spoiled()) {
      MirroredTable table = byLeaf.get(leaf);
      if (table != null) {
        giveUpChanges(table, "one transaction has changed too much of it");
      }
    }
    boolean isListed = bulkBudget.admits(commit, copier.nowNanos());
    List<Change> undrafted =
        tableDrafts.onCommit(
            commit,
            byLeaf::get,
            (table, drafted) -> {
              changed.add(table);
              bytes += table.arrivals().add(drafted, ts);
            });
    for (Change change : undrafted) {
      MirroredTable table = byLeaf.get(change.layout().table());
      if (table != null) {
        changed.add(table);
        bytes += table.arrivals().add(commit.xid(), ts, change, isListed);
      }
      while (bytes > maxBytes) {
        giveUpChanges(
            Collections.max(changed, Comparator.comparingLong(each -> each.arrivals().bytes())),
            TOO_MUCH);
      }
    }
  }

  private void giveUpChanges(MirroredTable table, String why) {
    bytes -= table.arrivals().bytes();
    table.arrivals().clear();
    discrepancy(table, Discrepancy.lostTrack(why));
  }

  boolean canSealEarly() {
    return standing == Standing.PASSED || standing == Standing.WITHHOLDING;
  }

  /**
   * It lasts until a heartbeat follows the catalog. The changes of altered tables wait for that.
   */
  boolean tryWithholding() {
    if (standing == Standing.WITHHOLDING) {
      return true;
    }
    List<MirroredTable> altered = all.stream().filter(MirroredTable::isAltered).toList();
    if (!altered.stream().allMatch(MirroredTable::isCopied)) {
      return false;
    }

    altered.forEach(table -> aheadOfStream.add(table.oid()));
    withheld.addAll(
        readings.isEmpty() ? server.tables().keySet() : LateCatalog.unsettledTables(readings));
    LOG.info("Withholding {} tables until the stream has caught up", withheld.size());
    standing = Standing.WITHHOLDING;
    isRearranged = true;
    return true;
  }

  /** The stream has reached a heartbeat. */
  void endWithholding() {
    if (standing == Standing.WITHHOLDING) {
      aheadOfStream.clear();
      withheld.clear();
      standing = Standing.AHEAD;
      isRearranged = true;
    }
  }

  /** As in a {@link ResumePoint}. */
  List<Integer> soundButWithheld() {
    return standing != Standing.WITHHOLDING
        ? List.of()
        : all.stream()
            .filter(MirroredTable::isServed)
            .map(table -> table.table().primaryKey().id())
            .toList();
  }

  Batch gather(long walOffset, int heartbeatXid) {
    TakingOut newest = takingOut.renewed(server);
    // What is taken out is renewed with each reading of the catalog.
    if (survey.poll(server) || !newest.equals(takingOut)) {
      isRearranged = true;
      makings = null;
    }
    takingOut = newest;
    settleChanges(heartbeatXid);
    settleCopies();
    return assemble(walOffset, List.of());
  }

  /** Lets go of the table that a batch has failed for, and gives the batch of the others. */
  Batch without(UnstorableRows failure, Batch failed, long walOffset) {
    MirroredTable table =
        changed.stream()
            .filter(each -> each.table().primaryKey().id() == failure.primaryIndexId())
            .findAny()
            .orElseThrow(() -> failure);
    LOG.warn("Cannot store the changes of {}", table.name(), failure.getCause());
    makings = null;
    setBack(table, new SqlException(SqlState.INTERNAL_ERROR, String.valueOf(failure.getMessage())));
    return assemble(walOffset, failed.touched);
  }

  private Batch assemble(long walOffset, List<Integer> touchedEarlier) {
    List<Delta> deltas = changed.stream().map(MirroredTable::delta).toList();
    if (!isRearranged) {
      return new Batch(
          deltas, null, null, standing == Standing.WITHHOLDING ? ALL_ANSWERS : List.of());
    }
    Set<Integer> kept = new HashSet<>();
    all.forEach(table -> table.storedIndexes().forEach(index -> kept.add(index.id())));
    Seal.Schema schema = schemaIfChanged(walOffset);
    Catalog before = intake.catalog();
    List<Integer> touched =
        standing == Standing.WITHHOLDING
            ? ALL_ANSWERS
            : redefinitions.take(before, schema == null ? before : schema.catalog(), all);
    return new Batch(
        deltas, schema, kept, Stream.concat(touchedEarlier.stream(), touched.stream()).toList());
  }

  /** Most seals concern few tables, and must not cost more where there are thousands. */
  private List<MirroredTable> concerned() {
    return isRearranged
        ? all.stream()
            .filter(
                table ->
                    !table.isAtRest()
                        || changed.contains(table)
                        || restless.contains(table)
                        || aheadOfStream.contains(table.oid()))
            .toList()
        : Stream.concat(restless.stream(), changed.stream().filter(not(restless::contains)))
            .toList();
  }

  private void settleChanges(int heartbeatXid) {
    isRearranged |= concerned().stream().anyMatch(MirroredTable::isAboutToChange);
    long roomBytes = maxBytes;
    HeapChecks checks = new HeapChecks(link, copier::nowNanos);
    for (MirroredTable table : concerned()) {
      if (table.hasRowsToPurge()) {
        changed.add(table);
      }
      if (!isRearranged && !table.hasUnpublishedHeap() && !changed.contains(table)) {
        continue;
      }
      table.setConfirmed(!aheadOfStream.contains(table.oid()));
      try {
        if (table.isConfirmed()) {
          table.settle(
              checks,
              server.snapshot(),
              heartbeatXid,
              roomBytes,
              changed.contains(table),
              discrepancy -> discrepancy(table, discrepancy));
          roomBytes -= table.delta().bytes();
        }
      } catch (SqlException e) {
        setBack(table, e);
      }
    }
  }

  /** The store has the last batch, and PostgreSQL shows every commit in it. */
  void onSealed() {
    changed.forEach(MirroredTable::onSealed);
    changed.removeIf(MirroredTable::isConfirmed);
    countBytes();
    if (standing == Standing.WITHHOLDING) {
      isRearranged = false;
      tableDrafts.onSealed(byLeaf::get);
      return;
    }
    onHeartbeatSealed();
    raiseHorizons();
    noticeReadIndexes();
    if (isRearranged) {
      all.forEach(table -> table.maybeStartUpkeep(copier));
      tableDrafts.maybeRehearse(all);
      all.stream().filter(MirroredTable::isRestless).forEach(restless::add);
    }
    if (isRearranged || !setbacks.isEmpty()) {
      startCopies();
    }
    isRearranged = standing == Standing.AHEAD || !aheadOfStream.isEmpty() || !withheld.isEmpty();
    aheadOfStream.clear();
    withheld.clear();
    restless.removeIf(table -> !table.isRestless());
    restless.forEach(comparisons::maybeRepair);
    selfCheck.onSealed(all, restless::add);
    tableDrafts.onSealed(byLeaf::get);
  }

  private void onHeartbeatSealed() {
    redefinitions.onSealed(standing == Standing.BEYOND);
    if (standing == Standing.BEYOND) {
      standing = Standing.AHEAD;
      readings.subList(0, Math.max(0, readings.size() - 2)).clear();
    } else {
      standing = Standing.PASSED;
      readings.clear();
      readings.add(new LateCatalog.Judged(server, verdicts));
    }
  }

  private void noticeReadIndexes() {
    if (copier.nowNanos() - scansReadNanos < SCANS_PERIOD_NANOS) {
      return;
    }
    scansReadNanos = copier.nowNanos();
    List<MirroredTable> tables = all.stream().filter(MirroredTable::hasUnreadIndexes).toList();
    UnreadIndexes latest =
        new UnreadIndexes(link, tables.stream().map(table -> table.stored().source()).toList());
    tables.forEach(table -> isRearranged |= table.keepUnread(latest));
  }

  private void raiseHorizons() {
    long xid = horizonXid.getAsLong();
    if (xid == 0 || (!isRearranged && copier.nowNanos() - raisedNanos < HORIZON_SPACING_NANOS)) {
      return;
    }
    raisedNanos = copier.nowNanos();
    Horizon horizon = new Horizon(xid, newestFile);
    for (MirroredTable table : all) {
      if (table.isConfirmed()) {
        table.setHorizon(horizon);
      }
    }
  }

  private void settleCopies() {
    long nowNanos = copier.nowNanos();
    boolean mayJoin = nowNanos - joinedNanos >= joinSpacingNanos;
    for (MirroredTable table : concerned()) {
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
        discrepancy(table, Discrepancy.wrong());
      } else if (outcome == Comparisons.Outcome.PROVED && mayJoin) {
        Comparison done = Objects.requireNonNull(table.comparison());
        if (table.finishRepair()) {
          LOG.info(
              "Serving {} again: {} rows compared, {} put right",
              table.name(),
              done.comparedRows(),
              done.correctedRows());
          joinedNanos = nowNanos;
        }
        isRearranged = true;
      }
    } catch (SqlException e) {
      setBack(table, e);
    }
  }

  private void serve(MirroredTable table) {
    try {
      table.serve();
      changed.add(table);
      isRearranged = true;
      brokenCopies.remove(table.oid());
      if (table.isServed()) {
        LOG.info("Serving {}: {}", table.name(), table.progress());
      }
    } catch (SqlException e) {
      setBack(table, e);
    }
  }

  private Seal.@Nullable Schema schemaIfChanged(long walOffset) {
    List<MirroredTable> copied =
        all.stream()
            .filter(MirroredTable::isCopied)
            .sorted(Comparator.comparingInt(table -> table.table().primaryKey().id()))
            .toList();
    Makings now =
        new Makings(
            copied.stream().map(MirroredTable::stored).toList(),
            copied.stream()
                .filter(table -> table.isServed() && !withheld.contains(table.oid()))
                .map(MirroredTable::stored)
                .toList(),
            copied.stream().map(MirroredTable::keptBytes).toList(),
            walOffset);
    if (now.equals(makings)) {
      return null;
    }
    makings = now;
    long startNanos = copier.nowNanos();
    Catalog current = intake.catalog();
    int nextId = current.nextId();
    for (MirroredTable table : copied) {
      for (Index index : table.table().indexes()) {
        nextId = Math.max(nextId, index.id() + 1);
      }
    }
    Catalog whole =
        survey.informed(
            Translation.catalog(
                server, verdicts, now.stored, now.served, walOffset, nextId, keptEntries),
            current);
    Catalog catalog = takingOut.applyTo(whole);
    byte[] kept = Kept.encode(server.database().oid(), now.kept);
    joinSpacingNanos =
        Math.clamp(
            JOIN_SPACING_PER_COST * (copier.nowNanos() - startNanos),
            LEAST_JOIN_SPACING_NANOS,
            MOST_JOIN_SPACING_NANOS);
    return Arrays.equals(kept, intake.sources()) && catalog.hasSameContents(current)
        ? null
        : new Seal.Schema(catalog, kept);
  }

  private void startCopies() {
    Map<Long, Followable> wanted = new LinkedHashMap<>(sources);
    aheadOfStream.forEach(wanted::remove);
    long nowNanos = copier.nowNanos();
    for (MirroredTable table : all) {
      wanted.remove(table.oid());
      Setback setback = setbacks.get(table.oid());
      if (setback != null && table.isCopied() && nowNanos - setback.untilNanos > LAST_RETRY_NANOS) {
        setbacks.remove(table.oid());
      }
    }
    List<Followable> due = new ArrayList<>();
    wanted.forEach(
        (oid, source) -> {
          Setback setback = setbacks.get(oid);
          if (source.shape() != null && (setback == null || nowNanos - setback.untilNanos >= 0)) {
            due.add(source);
          }
        });
    UnreadIndexes unread = new UnreadIndexes(link, due);
    for (Followable source : due) {
      MirroredTable table = MirroredTable.toCopy(intake, source, unread.of(source), maxBytes);
      add(table);
      if (brokenCopies.getOrDefault(table.oid(), 0) < MAX_BROKEN_COPIES) {
        copier.copy(table);
      } else {
        table.skipCopy();
      }
    }
  }

  private void onJudged() {
    sources = new LateCatalog.Judged(server, verdicts).followable();
    newestFile = server.newestFile();
  }

  private void add(MirroredTable table) {
    all.add(table);
    restless.add(table);
    listen(table);
  }

  private void listen(MirroredTable table) {
    table.stored().source().leaves().forEach(leaf -> byLeaf.put(leaf.table().oid(), table));
  }

  private void stopListening(MirroredTable table) {
    table.stored().source().leaves().forEach(leaf -> byLeaf.remove(leaf.table().oid(), table));
  }

  private void countBytes() {
    bytes = changed.stream().mapToLong(each -> each.arrivals().bytes()).sum();
  }

  /** The cause may well be there still, so each further try waits twice as long. */
  private void setBack(MirroredTable table, SqlException cause) {
    Setback last = setbacks.get(table.oid());
    long pauseNanos =
        last == null ? FIRST_RETRY_NANOS : Math.min(2 * last.pauseNanos, LAST_RETRY_NANOS);
    setbacks.put(
        table.oid(),
        new Setback(
            table.stored().source().shape(),
            cause.getMessage(),
            pauseNanos,
            copier.nowNanos() + pauseNanos));
    drop(table, cause.getMessage());
    brokenCopies.remove(table.oid());
  }

  private void drop(MirroredTable table, String why) {
    if (table.isCopied()) {
      LOG.info("No longer serving this copy of {}: {}", table.name(), why);
    } else {
      LOG.info("Giving up the copy of {}: {}", table.name(), why);
      if (table.stored().source().table().isPartitioned()) {
        brokenCopies.merge(table.oid(), 1, Integer::sum);
      }
    }
    table.abandon();
    all.remove(table);
    restless.remove(table);
    stopListening(table);
    changed.remove(table);
    countBytes();
    isRearranged = true;
  }

  List<TableStatus> status() {
    Map<Long, MirroredTable> tables = new HashMap<>();
    all.forEach(table -> tables.put(table.oid(), table));
    return Stream.concat(
            verdicts.stream().map(verdict -> status(verdict, tables)),
            server.unstreamed().stream()
                .map(
                    each ->
                        new TableStatus(
                            each.name().toString(), State.PASSED_THROUGH, each.reason())))
        .sorted(Comparator.comparing(TableStatus::name))
        .toList();
  }

  private TableStatus status(TableVerdict verdict, Map<Long, MirroredTable> tables) {
    String name = verdict.table().name().toString();
    if (verdict instanceof TableVerdict.PassedThrough passed) {
      return new TableStatus(name, State.PASSED_THROUGH, passed.reason());
    }
    if (takingOut.has(verdict.table().name().schema(), verdict.table().name().name())) {
      return new TableStatus(name, State.PASSED_THROUGH, TakenOut.REASON);
    }
    MirroredTable table = tables.get(verdict.table().oid());
    if (((Followable) verdict).shape() == null && (table == null || !table.isServed())) {
      return new TableStatus(
          name, State.COPYING, "waiting to be published, or for a bulk change to end");
    }
    Setback setback = setbacks.get(verdict.table().oid());
    if (table != null) {
      Discrepancy discrepancy = table.discrepancy();
      String cause = discrepancy == null ? "" : ", as " + discrepancy.why();
      return table.isServed()
          ? new TableStatus(name, State.SERVED, "")
          : new TableStatus(name, State.COPYING, table.progress() + cause);
    }
    return setback == null
        ? new TableStatus(name, State.COPYING, "about to start")
        : new TableStatus(name, State.PASSED_THROUGH, "suspended for now: " + setback.reason);
  }
}
