package tidemark.simulator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.log.BulkChange;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.SchemaChange;
import tidemark.origin.History;
import tidemark.simulator.model.Application;
import tidemark.simulator.model.Failure;
import tidemark.simulator.model.State;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;
import tidemark.testkit.World;

/**
 * The truth. It takes from the durable log only which transaction committed at which timestamp, and
 * works out the data at every timestamp by running the transactions on the model.
 */
final class Ledger {
  private final World world;
  private final Diary diary;
  private final Map<Long, Transaction> byReceipt = new HashMap<>();
  private final TreeMap<Long, State> states = new TreeMap<>(Map.of(0L, State.EMPTY));
  private final TreeMap<Long, Long> commitTsByDurableNanos = new TreeMap<>();
  private final TreeMap<Long, Long> catalogVersions = new TreeMap<>(Map.of(0L, 0L));
  private final List<History.Span> lost = new ArrayList<>();
  private final List<TreeMap<Long, State>> undone = new ArrayList<>();
  private @Nullable Transaction openBare;
  private long transactions;
  private long closedTs;
  private long restoredToTs;

  Ledger(World world, Diary diary) {
    this.world = world;
    this.diary = diary;
  }

  Transaction begin() {
    Transaction transaction = new Transaction(++transactions, false);
    byReceipt.put(transaction.id, transaction);
    return transaction;
  }

  /**
   * Null while the fate of the last bare transaction is open, since two could not be told apart.
   */
  @Nullable Transaction beginBare() {
    if (openBare != null) {
      return null;
    }
    openBare = new Transaction(++transactions, true);
    return openBare;
  }

  /** The client has been told for certain what became of it. */
  void settle(Transaction transaction) {
    if (transaction.equals(openBare)) {
      openBare = null;
    }
  }

  long closedTs() {
    return closedTs;
  }

  State at(long ts) {
    return states.floorEntry(ts).getValue();
  }

  long catalogVersionAt(long ts) {
    return catalogVersions.floorEntry(ts).getValue();
  }

  State newest() {
    return at(closedTs);
  }

  /** Every state that the database has been in during a span of timestamps, both ends included. */
  Collection<State> between(long fromTs, long throughTs) {
    return fromTs > throughTs
        ? List.of()
        : states.subMap(states.floorKey(fromTs), true, throughTs, true).values();
  }

  /** The last commit that was durable by a true time. */
  long lastCommitBy(long nanos) {
    Map.Entry<Long, Long> last = commitTsByDurableNanos.floorEntry(nanos);
    return last == null ? 0 : last.getValue();
  }

  /** The span that a restore discarded and that holds this timestamp, if any. */
  History.@Nullable Span lostSpan(long ts) {
    return lost.stream()
        .filter(span -> ts > span.afterTs() && ts <= span.throughTs())
        .findAny()
        .orElse(null);
  }

  /** The next frame will start a history from the data at this timestamp. */
  void restoreTo(long ts) {
    restoredToTs = ts;
  }

  /** The database has gone back without knowing it, and will use the later timestamps again. */
  void undoAfter(long ts) {
    closedTs = ts;
    undone.add(new TreeMap<>(states.tailMap(ts, false)));
    states.tailMap(ts, false).clear();
    catalogVersions.tailMap(ts, false).clear();
    commitTsByDurableNanos.values().removeIf(commitTs -> commitTs > ts);
  }

  /** The states that were undone, but for those that had given way to another by a timestamp. */
  List<State> undoneFrom(long ts) {
    List<State> found = new ArrayList<>();
    for (TreeMap<Long, State> line : undone) {
      Long current = line.floorKey(ts);
      found.addAll(line.tailMap(current == null ? ts : current).values());
    }
    return found;
  }

  boolean awaitsNewHistory() {
    return restoredToTs != 0;
  }

  void onFrame(Frame frame, Catalog catalog) {
    if (restoredToTs != 0) {
      lost.add(new History.Span(restoredToTs, frame.afterTs() - 1));
      states.put(frame.afterTs(), at(restoredToTs));
      catalogVersions.put(frame.afterTs(), catalogVersionAt(restoredToTs));
      restoredToTs = 0;
    }
    closedTs = frame.closedTs();
    Table receipts = catalog.table(Application.RECEIPTS);
    Map<Long, @Nullable Transaction> commits = new TreeMap<>();
    for (LogRecord record : frame.records()) {
      commits.putIfAbsent(record.commitTs(), null);
      if (record instanceof SchemaChange) {
        diary.count("schema changes", 1);
        catalogVersions.put(record.commitTs(), record.commitTs());
      } else if (record instanceof BulkChange) {
        diary.count("bulk changes", 1);
      } else if (record instanceof RowChange change
          && receipts != null
          && change.keys().getFirst().indexId() == receipts.indexes().getFirst().id()) {
        byte[] row = Objects.requireNonNull(change.newRow());
        commits.put(change.commitTs(), byReceipt.get((Long) Rows.decode(row, 0, row.length)[0]));
      }
    }
    commits.forEach((ts, transaction) -> commit(transaction == null ? openBare : transaction, ts));
  }

  private void commit(@Nullable Transaction transaction, long ts) {
    if (transaction == null || !transaction.commitRequested) {
      throw Promise.WRITE_APPLIES_ONCE.broken("nobody asked for the commit at " + ts);
    }
    Promise.WRITE_APPLIES_ONCE.require(
        transaction.commitTs == 0 || lostSpan(transaction.commitTs) != null,
        () -> transaction + " committed at " + transaction.commitTs + " and again at " + ts);
    Promise.ERROR_MEANS_NOT_COMMITTED.require(
        transaction.failure == null,
        () -> transaction + " committed at " + ts + " after " + transaction.failure);
    diary.note("commits", () -> ts + " " + transaction);
    transaction.commitTs = ts;
    State before = at(ts);
    Referee.checkSteps(transaction, transaction.earlierReads, before);
    try {
      states.put(ts, transaction.run(transaction.steps.size(), before));
    } catch (Failure e) {
      throw Promise.SERIALIZABLE.broken(transaction + " committed at " + ts + " despite " + e);
    }
    commitTsByDurableNanos.put(world.nowNanos(), ts);
  }
}
