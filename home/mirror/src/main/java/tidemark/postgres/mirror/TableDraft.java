package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.stream.Change;
import tidemark.postgres.stream.Preview;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Draft;
import tidemark.store.intake.Footprint;
import tidemark.store.intake.HeapReserve;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * Drafts what one running transaction does to one table. The sealer's thread calls it, and the work
 * is done on another. It only saves time: whenever it cannot be used, the seal takes the same
 * changes one by one.
 */
final class TableDraft implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableDraft.class);
  private static final int ROWS_PER_PIECE = 50_000;

  /** The draft, and the changes that are to be applied after it. */
  record Done(Draft draft, List<Change> deferred) {}

  private record Step(
      Change change, RowKey oldKey, RowKey newKey, byte @Nullable [] row, boolean isPartial) {}

  private final Kept form;
  private final Table table;
  private final Function<Change, Change.Images> decoder;
  private final Executor executor;

  /** Shared by all drafts. */
  private final AtomicLong freeBytes;

  private final Preview preview;
  private final LongAdder usedDrafts;
  private CompletableFuture<?> work = CompletableFuture.completedFuture(true);
  private final List<Change> waiting = new ArrayList<>();
  private volatile boolean isGivenUp;

  // These belong to the work.
  private final Draft draft;
  private final List<Change> deferred = new ArrayList<>();
  private final Set<RowKey> deferredKeys = new HashSet<>();
  private int draftedChanges;
  private int readyChanges;
  private long takenBytes;

  /** Only just after a seal that has settled the table. */
  TableDraft(
      MirroredTable mirrored,
      Intake intake,
      Executor executor,
      AtomicLong freeBytes,
      Preview preview,
      LongAdder usedDrafts) {
    form = mirrored.kept();
    table = mirrored.storedTable();
    decoder = mirrored.unalteredDecoder();
    draft = intake.draft(table);
    this.executor = executor;
    this.freeBytes = freeBytes;
    this.preview = preview;
    this.usedDrafts = usedDrafts;
  }

  /** Follows each seal, so that the draft need not keep that seal's deltas. */
  void add(List<Change> changes) {
    synchronized (waiting) {
      waiting.addAll(changes);
    }
    work = work.thenRunAsync(this::tryToDraft, executor);
  }

  /** It takes all that has come, so the further it falls behind, the more cores it uses. */
  private void tryToDraft() {
    List<Change> changes;
    synchronized (waiting) {
      changes = List.copyOf(waiting);
      waiting.clear();
    }
    try {
      if (!isGivenUp) {
        draft.catchUp();
      }
      for (int from = 0; from < changes.size() && !isGivenUp; from += ROWS_PER_PIECE) {
        draft(changes.subList(from, Math.min(changes.size(), from + ROWS_PER_PIECE)));
      }
    } catch (SqlException | InterruptedException _) {
      isGivenUp = true;
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.error("Drafting failed unexpectedly", e);
      isGivenUp = true;
    }
    if (isGivenUp) {
      draft.close();
      take(0);
    }
    int ready = isGivenUp ? 0 : draftedChanges - draft.looseRows();
    preview.addReadyChanges(ready - readyChanges);
    readyChanges = ready;
  }

  private void draft(List<Change> changes) throws InterruptedException {
    Delta rows = new Delta(table);
    rows.expect(changes.size());
    long streamedBytes = changes.stream().mapToLong(Change::bytes).sum();
    if (!take(draft.bytes() + streamedBytes)) {
      isGivenUp = true;
      return;
    }
    AtomicLong room = new AtomicLong(streamedBytes + Footprint.PIECE_BYTES);
    for (Step step : changes.parallelStream().map(change -> decode(change, room)).toList()) {
      // A row that lacks values needs the one before it, so it waits with all that follow it.
      if (step.isPartial
          || (!deferredKeys.isEmpty()
              && (deferredKeys.contains(step.oldKey) || deferredKeys.contains(step.newKey)))) {
        deferredKeys.add(step.oldKey);
        deferredKeys.add(step.newKey);
        deferred.add(step.change);
        continue;
      }
      if (!step.oldKey.equals(step.newKey)) {
        rows.put(step.oldKey, null);
      }
      rows.put(step.newKey, step.row);
      draftedChanges++;
    }
    if (!draft.add(rows, this::take) || !take(draft.bytes())) {
      isGivenUp = true;
    }
  }

  /** Makes its share of the memory this much, and tells whether there is room. */
  private boolean take(long bytes) {
    long left = freeBytes.addAndGet(takenBytes - bytes);
    takenBytes = bytes;
    return left >= 0 && !HeapReserve.isSpent();
  }

  private Step decode(Change change, AtomicLong room) {
    Change.Images images = decoder.apply(change);
    @Nullable Object[] before = images.before();
    @Nullable Object[] after = images.after();
    RowKey oldKey = key(Objects.requireNonNull(before == null ? after : before));
    if (before != null && after != null) {
      MirroredTable.fill(after, before, true);
    }
    RowKey newKey = before == null || after == null ? oldKey : key(after);
    boolean isPartial = after != null && !RowWriter.isComplete(after);
    byte[] row = after == null || isPartial ? null : MirroredTable.encode(after);
    if (row != null && room.addAndGet(-row.length) < 0) {
      throw new SqlException(SqlState.OVERLOADED, "its rows are far larger than their messages");
    }
    return new Step(change, oldKey, newKey, row, isPartial);
  }

  private RowKey key(@Nullable Object[] values) {
    return new RowKey(table.key(table.primaryKey(), values));
  }

  /** Waits for the work. Null if it is of no use to the table as that is now. */
  @Nullable Done finish(MirroredTable mirrored) {
    if (isGivenUp || !mirrored.kept().equals(form) || !mirrored.delta().accepts(draft)) {
      return null;
    }
    work.join();
    if (isGivenUp) {
      return null;
    }
    usedDrafts.increment();
    return new Done(draft, deferred);
  }

  @Override
  public void close() {
    isGivenUp = true;
    add(List.of());
  }
}
