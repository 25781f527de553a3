package tidemark.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.log.SchemaChange;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.origin.LogMark;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Progress;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.Storage;
import tidemark.store.rows.Storage.Space;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.LogEntry.Basis;
import tidemark.store.state.LogEntry.Batch;
import tidemark.store.state.LogEntry.Opening;

/**
 * The one door to storage: turns durable log entries into edits, alike on every replica. An entry's
 * edits are atomic and include its index, so replay after a crash skips what is already there.
 */
public final class Applier {
  private final Storage storage;
  private final StagedRuns runs;
  private final KeptLog keptLog;
  private final long restoredAboveTs;
  private Progress progress;
  private @Nullable History history;
  private Plans plans;

  /** The last batch's, or the start of the epoch if that has none yet. */
  private LogMark mark;

  public Applier(Storage storage, Executor folder, StoreLimits limits) {
    this.storage = storage;
    this.runs = new StagedRuns(storage, folder);
    this.keptLog = new KeptLog(storage, limits);
    Storage.Snapshot stored = storage.snapshot();
    try {
      progress = Meta.progress(stored);
      history = Meta.history(stored);
      LogMark last = Meta.mark(stored);
      // An earlier release may have run on this folder since.
      mark = last.ts() == progress.closedTs() ? last : LogMark.NONE;
      restoredAboveTs = Meta.restoredAboveTs(stored);
      plans = new Plans(Meta.catalog(stored));
      SharedWrites.recover(storage, stored);
      keptLog.recover(stored, progress);
      runs.recover(stored, progress);
    } finally {
      stored.release();
    }
  }

  public long index() {
    return progress.index();
  }

  /** How far a replica has come, and by which epochs. */
  public record Reached(Milestone last, Epochs epochs) {
    public static final Reached NOTHING = new Reached(Milestone.NONE, Epochs.NONE);
  }

  public Reached reached() {
    if (history == null) {
      return Reached.NOTHING;
    }
    Epochs epochs = history.epochs();
    return new Reached(
        new Milestone(progress.index(), progress.tenure(), epochs.current(), progress.closedTs()),
        epochs);
  }

  public View view() {
    History marked = history == null ? null : history.reaching(mark);
    return new View(storage.snapshot(), progress, marked, plans, runs.committed());
  }

  public long closedTs() {
    return progress.closedTs();
  }

  /** Above which a restore has asked the history to start; 0 if none has. */
  public long restoredAboveTs() {
    return restoredAboveTs;
  }

  /**
   * False if the entry is void. Throws {@link DivergedException}, and changes nothing, if it shows
   * that this replica is not like the leader.
   */
  public boolean apply(long index, LogEntry entry) {
    switch (entry) {
      case Opening opening -> open(index, opening);
      case Basis basis -> check(basis);
      case Batch batch -> {
        if (batch.tenure() != progress.tenure() || batch.frame().afterTs() != progress.closedTs()) {
          return false;
        }
        commit(index, batch);
      }
    }
    return true;
  }

  /** A replica that differed would take every batch of the tenure for a void one. */
  private void check(Basis basis) {
    if (basis.tenure() == progress.tenure()
        && (basis.closedTs() != progress.closedTs()
            || !basis.history().equals(Objects.requireNonNull(history).id()))) {
      throw new DivergedException(
          "its data goes up to timestamp %d, where the leader's goes up to %d after the same log"
              .formatted(progress.closedTs(), basis.closedTs()));
    }
  }

  private void open(long index, Opening opening) {
    boolean isNew = progress.tenure() == Progress.NO_HISTORY;
    long aboveTs = opening.isStartFinal() ? 0 : restoredAboveTs;
    long ts =
        isNew
            ? Math.max(opening.startTs(), Math.max(progress.closedTs(), aboveTs) + 1)
            : progress.closedTs();
    try (Storage.Edits edits = storage.edit()) {
      if (isNew) {
        History.Span discarded = new History.Span(progress.closedTs(), ts - 1);
        history =
            history == null
                ? new History(opening.historyId(), List.of())
                : history.restoredAs(opening.historyId(), discarded);
      } else {
        // Leaders of the first two formats could give out timestamps below their start.
        long skippedTs = opening.isStartFinal() ? opening.startTs() - 1 : 0;
        history = Objects.requireNonNull(history).inEpoch(opening.historyId(), ts, skippedTs);
        if (opening.forgetsEpochs()) {
          history = new History(history.id(), history.lost(), history.epochs().last(1));
        }
      }
      Meta.put(edits, history);
      mark = new LogMark(opening.historyId(), ts, 0);
      Meta.put(edits, mark);
      runs.abandonAll(edits);
      progress =
          new Progress(
              index,
              opening.tenure(),
              ts,
              isNew ? ts : progress.lastCommitTs(),
              isNew ? ts : progress.logStartTs(),
              progress.logBytes(),
              progress.lastRunId(),
              progress.unfoldedRuns());
      Meta.put(edits, progress);
      edits.commit();
    }
  }

  private void commit(long index, Batch batch) {
    long closedTs = batch.frame().closedTs();
    List<SortedChunks> promoted = new ArrayList<>();
    Chunk writes = new Chunk(batch.writes());
    boolean areShared = batch.mirrored() != null && SharedWrites.canShare(writes);
    runs.keepUp();
    try (Storage.Edits edits = storage.edit()) {
      if (batch.catalog().length > 0) {
        changeCatalog(edits, batch);
      }
      LogEntry.Mirrored mirrored = batch.mirrored();
      if (mirrored != null) {
        mirrored.droppedIndexes().forEach(indexId -> empty(edits, indexId));
        Meta.put(edits, mirrored);
        if (mirrored.newHistory() != null) {
          history = new History(mirrored.newHistory(), List.of());
          Meta.put(edits, history);
          mark = new LogMark(mirrored.newHistory(), progress.closedTs(), 0);
        }
      }
      runs.retireFolded(edits);
      long lastRunId = progress.lastRunId();
      for (LogEntry.Staged piece : batch.staged()) {
        runs.stage(edits, piece);
        lastRunId = Math.max(lastRunId, piece.runId());
      }
      batch.abandonedRuns().forEach(runId -> runs.abandon(edits, runId));
      batch.committedRuns().forEach(runId -> promoted.add(runs.promote(runId)));
      runs.replace(edits, writes, closedTs);
      if (areShared) {
        SharedWrites.begin(edits, writes);
      } else {
        Layouts.store(edits, writes, 0, writes.size());
      }
      batch.sequences().forEach(mark -> Meta.put(edits, mark));
      mark = Checksums.after(mark, batch);
      Meta.put(edits, mark);
      long logBytes = progress.logBytes() + batch.frame().encoded().length;
      progress =
          new Progress(
              index,
              batch.tenure(),
              closedTs,
              Math.max(progress.lastCommitTs(), batch.lastCommitTs()),
              keptLog.append(edits, batch, mark, logBytes, progress.logStartTs()),
              logBytes,
              lastRunId,
              runs.committedIds());
      Meta.put(edits, progress);
      edits.commit();
      if (areShared) {
        SharedWrites.finish(storage, writes);
      }
    } finally {
      runs.endReplacing();
    }
    promoted.forEach(runs::fold);
  }

  private void changeCatalog(Storage.Edits edits, Batch batch) {
    // With thousands of tables, the sites' patch is far quicker to apply than the whole to decode.
    SchemaChange change =
        batch.mirrored() != null && batch.frame().records().getFirst() instanceof SchemaChange first
            ? first
            : null;
    Catalog catalog =
        change == null ? Catalog.decode(batch.catalog()) : change.applyTo(plans.catalog());
    plans.catalog().indexesMissingFrom(catalog).forEach(indexId -> empty(edits, indexId));
    if (change != null && batch.isCatalogPatched()) {
      Meta.putPatch(edits, plans.catalog().version(), change);
    } else {
      Meta.putCatalog(edits, batch.catalog());
    }
    plans.retire();
    plans = new Plans(catalog);
  }

  private void empty(Storage.Edits edits, int indexId) {
    // Or else the folder might write rows after their index has gone.
    runs.foldAll();
    for (int id : List.of(indexId, StorageKeys.longValuesOf(indexId))) {
      edits.deleteRange(Space.ROWS, StorageKeys.startOf(id), StorageKeys.endOf(id));
      edits.deleteRange(Space.SAMPLES, StorageKeys.startOf(id), StorageKeys.endOf(id));
    }
  }
}
