package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.postgres.stream.Change;
import tidemark.postgres.stream.Preview;
import tidemark.postgres.stream.StreamLimits;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.DraftRehearsal;
import tidemark.store.intake.Intake;

/**
 * Has the rows of large transactions made ready while those are still running, since no seal can
 * close between a commit and the storing of its rows. It belongs to the sealer's thread.
 */
final class TableDrafts implements AutoCloseable {
  /** A table of which a transaction has changed fewer rows may yet be listed for the sites. */
  private static final int MIN_ROWS = 10_000;

  /** A new leader needs its cores for its backlog, and for the reads that have been waiting. */
  private static final long CATCHING_UP_NANOS = 5 * Scheduler.SECONDS;

  private static final AtomicBoolean IS_REHEARSED = new AtomicBoolean();

  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("postgres-drafter-", 1).daemon().factory());

  /**
   * Changes of a commit to one table, for which a draft may stand.
   *
   * @param changes gives null if they are too many to be taken one by one
   */
  record Drafted(int xid, TableDraft work, Supplier<@Nullable List<Change>> changes) {}

  /** One transaction's changes to one table. */
  private static final class Share {
    List<Change> waiting = new ArrayList<>();
    @Nullable TableDraft work;
    int rows;

    void handOn() {
      if (work != null) {
        rows += waiting.size();
        work.add(waiting);
        waiting = new ArrayList<>();
      }
    }
  }

  private static final class Running {
    final Preview preview;
    final Map<MirroredTable, Share> shares = new HashMap<>();

    /** The table that each leaf has belonged to, so that a share lacks none of its changes. */
    final Map<Long, Optional<MirroredTable>> owners = new HashMap<>();

    Running(Preview preview) {
      this.preview = preview;
    }

    boolean hasOwners(LongFunction<@Nullable MirroredTable> tables) {
      return owners.entrySet().stream()
          .allMatch(
              each -> each.getValue().equals(Optional.ofNullable(tables.apply(each.getKey()))));
    }

    List<Change> ownedBy(MirroredTable table, List<Change> changes) {
      Optional<MirroredTable> wanted = Optional.of(table);
      return changes.stream()
          .filter(change -> wanted.equals(owners.get(change.layout().table())))
          .toList();
    }

    List<TableDraft> drafts() {
      return shares.values().stream().map(share -> share.work).filter(Objects::nonNull).toList();
    }

    void close() {
      drafts().forEach(TableDraft::close);
    }
  }

  private final Supplier<@Nullable Preview> previews;
  private final Intake intake;
  private final StreamLimits limits;
  private final AtomicLong freeBytes;
  private final LongAdder usedDrafts;
  private final Map<Integer, Running> running = new HashMap<>();
  private final List<TableDraft> committed = new ArrayList<>();
  private final long quietUntilNanos = System.nanoTime() + CATCHING_UP_NANOS;

  TableDrafts(
      Supplier<@Nullable Preview> previews,
      Intake intake,
      StreamLimits limits,
      LongAdder usedDrafts) {
    this.previews = previews;
    this.intake = intake;
    this.limits = limits;
    freeBytes = new AtomicLong(limits.heldBytes() / 2);
    this.usedDrafts = usedDrafts;
  }

  /** Only just after a seal. The function gives the table that a leaf belongs to. */
  void onSealed(LongFunction<@Nullable MirroredTable> tables) {
    committed.forEach(TableDraft::close);
    committed.clear();
    takePreviews();
    for (Running each : running.values()) {
      advance(each, tables);
      start(each);
    }
  }

  /** Does so once in this process, when a large table is first served. */
  void maybeRehearse(List<MirroredTable> tables) {
    if (IS_REHEARSED.get()) {
      return;
    }
    for (MirroredTable table : tables) {
      if (table.stored().source().table().isLarge()
          && table.canBeDrafted()
          && !IS_REHEARSED.getAndSet(true)) {
        Table stored = table.storedTable();
        long delayNanos = quietUntilNanos - System.nanoTime();
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, THREADS)
            .execute(() -> rehearse(stored));
      }
    }
  }

  private void rehearse(Table table) {
    try {
      DraftRehearsal.run(intake, table);
    } catch (SqlException | InterruptedException _) {
      // The tenure is over.
    }
  }

  private void takePreviews() {
    for (Preview preview; (preview = previews.get()) != null; ) {
      running.put(preview.xid(), new Running(preview));
    }
    for (Iterator<Running> all = running.values().iterator(); all.hasNext(); ) {
      Running each = all.next();
      if (each.preview.isVoid()) {
        all.remove();
        each.close();
      }
    }
  }

  private void advance(Running transaction, LongFunction<@Nullable MirroredTable> tables) {
    for (Change change : transaction.preview.take()) {
      if (change.isTruncation()) {
        transaction.preview.makeVoid();
        return;
      }
      transaction
          .owners
          .computeIfAbsent(change.layout().table(), leaf -> Optional.ofNullable(tables.apply(leaf)))
          .ifPresent(
              table ->
                  transaction.shares.computeIfAbsent(table, _ -> new Share()).waiting.add(change));
    }
    for (Share share : transaction.shares.values()) {
      if (!share.waiting.isEmpty()) {
        share.handOn();
      }
    }
  }

  private void start(Running transaction) {
    transaction.shares.forEach(
        (table, share) -> {
          if (share.work == null && share.waiting.size() >= MIN_ROWS && table.canBeDrafted()) {
            share.work =
                new TableDraft(table, intake, THREADS, freeBytes, transaction.preview, usedDrafts);
          }
          share.handOn();
        });
  }

  /** Hands over what has been drafted of a commit, and gives the changes that come after that. */
  List<Change> onCommit(
      StreamedCommit commit,
      LongFunction<@Nullable MirroredTable> tables,
      BiConsumer<MirroredTable, Drafted> onDrafted) {
    takePreviews();
    List<Change> all = commit.changes();
    Running transaction = running.isEmpty() ? null : running.remove(commit.xid());
    if (transaction == null) {
      running.values().forEach(each -> advance(each, tables));
      return all;
    }
    // Any number of commits may come before the next seal, so none leaves its changes here.
    committed.addAll(transaction.drafts());
    int taken = transaction.preview.takenOf(commit);
    transaction.preview.makeVoid();
    if (taken == 0 || !transaction.hasOwners(tables)) {
      return all;
    }
    List<Change> rest = new ArrayList<>();
    transaction.shares.forEach(
        (table, share) -> {
          rest.addAll(share.waiting);
          if (share.work != null) {
            Supplier<@Nullable List<Change>> changes =
                () ->
                    share.rows > limits.tableRows()
                        ? null
                        : transaction.ownedBy(table, all.subList(0, taken));
            onDrafted.accept(table, new Drafted(commit.xid(), share.work, changes));
          }
        });
    rest.addAll(all.subList(taken, all.size()));
    return rest;
  }

  @Override
  public void close() {
    committed.forEach(TableDraft::close);
    running.values().forEach(Running::close);
  }
}
