package tidemark.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.Clock;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.Passing;
import tidemark.log.RowChange;
import tidemark.log.RowPatch;
import tidemark.log.Touch;
import tidemark.results.Fill;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.Layer;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.References;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.TreeLayer;
import tidemark.store.rows.View;
import tidemark.store.rows.Watcher;

/** The ways to read a view. They run on workers. */
public final class Queries {
  /** The tables as they were from one timestamp through another. */
  public record Moment(Plans plans, List<Layer> layers, long fromTs, long throughTs) {
    public Fill read(Call call, Watcher watcher) {
      try (LayeredRows rows = new LayeredRows(layers, watcher)) {
        List<Scanned> scanned = new ArrayList<>();
        return fill(asQuery(plans.plan(call.shape())).execute(call, rows, scanned), scanned);
      }
    }

    /** Gives the last page, having handed over the others. */
    public ResultRows readInPages(
        Call call, Watcher watcher, int pageBytes, Consumer<ResultRows> pages) {
      try (LayeredRows rows = new LayeredRows(layers, watcher)) {
        return asQuery(plans.plan(call.shape())).executeInPages(call, rows, pageBytes, pages);
      }
    }

    public Fill fill(ResultRows rows, List<Scanned> scanned) {
      return new Fill(rows, scanned, plans.catalog().version(), fromTs, throughTs);
    }
  }

  private Queries() {}

  public static Query asQuery(Plan plan) {
    if (plan instanceof Query query) {
      return query;
    }
    throw new SqlException("25006", "cannot run a statement that writes as a read");
  }

  public static Moment latest(View view) {
    return new Moment(view.plans(), view.layers(), view.progress().lastCommitTs(), view.closedTs());
  }

  /** A past timestamp: an older snapshot, with the log up to the timestamp laid over it. */
  public static Moment pinned(long ts, View older, View newest) {
    List<Frame> frames = KeptLog.frames(newest, older.closedTs(), ts, Integer.MAX_VALUE);
    if (older.closedTs() < ts && (frames.isEmpty() || frames.getLast().closedTs() < ts)) {
      throw forgottenSnapshot();
    }
    TreeLayer later = new TreeLayer();
    List<Layer> layers = new ArrayList<>(older.layers());
    layers.addFirst(later);
    long fromTs = older.progress().lastCommitTs();
    for (Frame frame : frames) {
      for (LogRecord record : frame.records()) {
        if (record.commitTs() <= ts
            && !(record instanceof Clock || record instanceof Touch || record instanceof Passing)) {
          redo((RowChange) record, later, layers);
          fromTs = record.commitTs();
        }
      }
    }
    return new Moment(older.plans(), layers, fromTs, ts);
  }

  public static SqlException forgottenSnapshot() {
    return StoreErrors.conflict("the transaction's snapshot is too old");
  }

  private static void redo(RowChange change, TreeLayer rows, List<Layer> layers) {
    byte[] newRow = change.newRow();
    RowPatch patch = change.patch();
    if (patch != null) {
      byte[] key =
          StorageKeys.of(change.table(), Objects.requireNonNull(change.keys().getFirst().oldKey()));
      newRow =
          patch.apply(
              References.wholeRow(key, Objects.requireNonNull(Layer.first(layers, key)), layers));
    }
    for (RowChange.IndexKeys keys : change.keys()) {
      if (keys.oldKey() != null) {
        rows.put(StorageKeys.of(keys.indexId(), keys.oldKey()), Layer.DELETED);
      }
      if (keys.newKey() != null) {
        rows.put(StorageKeys.of(keys.indexId(), keys.newKey()), Objects.requireNonNull(newRow));
      }
    }
  }

  public static Frame readLog(View view, long afterTs, int maxBytes) {
    if (afterTs >= view.progress().logStartTs()) {
      List<Frame> frames = KeptLog.frames(view, afterTs, view.closedTs(), maxBytes);
      if (!frames.isEmpty()) {
        return Frame.join(frames);
      }
    }
    throw new SqlException(SqlState.READ_REFUSED, "the log after " + afterTs + " is not kept");
  }
}
