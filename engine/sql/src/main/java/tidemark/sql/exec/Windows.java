package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/**
 * Holds all rows of a source, and gives them again with the values of window calls in their slots.
 * They come in the order of the last call's window.
 */
public record Windows(RowProducer rows, Map<WindowCall, Expr.Slot> calls, SavedSlots carried)
    implements RowProducer {
  private static final class Row {
    private final @Nullable Object[] saved;
    private final @Nullable Object[] results;
    private @Nullable Object[] sortValues = {};

    Row(@Nullable Object[] saved, int calls) {
      this.saved = saved;
      results = new Object[calls];
    }
  }

  @Override
  public boolean forEach(Run run, Sink sink) {
    Run.Memory memory = run.memory();
    List<Row> all = new ArrayList<>();
    rows.forEach(
        run,
        () -> {
          Row row = new Row(carried.save(run), calls.size());
          memory.hold(2 * Run.Memory.sizeOf(row.saved) + Run.Memory.sizeOf(row.results));
          return all.add(row);
        });
    Run.Memory sortMemory = run.memory();
    Ordering sortedBy = null;
    int number = 0;
    for (WindowCall call : calls.keySet()) {
      if (!call.order().equals(sortedBy)) {
        sortedBy = call.order();
        sortMemory.release();
        sort(all, sortedBy, run, sortMemory);
      }
      for (int from = 0, to; from < all.size(); from = to) {
        to = endOfTies(all, from, call.order(), call.partitionBy().size());
        new Partition(call, all.subList(from, to), run, memory).compute(number);
      }
      number++;
    }
    int[] resultSlots = calls.values().stream().mapToInt(Expr.Slot::index).toArray();
    SavedSlots results = new SavedSlots(resultSlots);
    boolean wanted = true;
    for (int i = 0; wanted && i < all.size(); i++) {
      carried.restore(all.get(i).saved, run);
      results.restore(all.get(i).results, run);
      wanted = sink.accept();
    }
    sortMemory.release();
    memory.release();
    return wanted;
  }

  private void sort(List<Row> all, Ordering order, Run run, Run.Memory memory) {
    for (Row row : all) {
      run.visitRow();
      carried.restore(row.saved, run);
      row.sortValues = order.evaluate(run);
      memory.hold(row.sortValues);
    }
    all.sort(run.counting((a, b) -> order.compare(a.sortValues, b.sortValues)));
  }

  private static int endOfTies(List<Row> rows, int first, Ordering order, int keys) {
    int end = first + 1;
    while (end < rows.size()
        && order.compare(rows.get(first).sortValues, rows.get(end).sortValues, keys) == 0) {
      end++;
    }
    return end;
  }

  /** Computes one call for each row of one partition, in order. */
  private final class Partition {
    private final WindowCall call;
    private final List<Row> members;
    private final Run run;
    private final Run.Memory resultMemory;
    private final Run.Memory frameMemory;
    private final long toStart;
    private final long toEnd;
    private int current;
    private int firstPeer;
    private int endOfPeers;
    private long peerGroups;
    private int firstTiled;

    /** The aggregate of the rows from one position up to another. */
    private Aggregate.@Nullable Accumulator accumulator;

    private int addedFrom;
    private int addedTo;
    private @Nullable Object aggregated;

    Partition(WindowCall call, List<Row> members, Run run, Run.Memory resultMemory) {
      this.call = call;
      this.members = members;
      this.run = run;
      this.resultMemory = resultMemory;
      frameMemory = run.memory();
      toStart = call.frame().start().distance(run);
      toEnd = call.frame().end().distance(run);
    }

    void compute(int number) {
      Object last = null;
      for (current = 0; current < members.size(); current++) {
        run.visitRow();
        if (current == endOfPeers) {
          firstPeer = current;
          endOfPeers = endOfTies(members, current, call.order(), call.order().keys().size());
          peerGroups++;
        }
        Object value = value();
        members.get(current).results[number] = value;
        // Neighbours often share one value, and an aggregate's has been counted.
        if (call.aggregate() == null && !Objects.equals(value, last)) {
          resultMemory.hold(LargeValues.weigh(value));
        }
        last = value;
      }
      frameMemory.release();
    }

    private @Nullable Object value() {
      int size = members.size();
      boolean byRows = call.frame().rows();
      int start = Math.clamp((byRows ? current : firstPeer) + toStart, 0, size);
      int end = Math.clamp((byRows ? current + 1 : endOfPeers) + toEnd, start, size);
      return switch (call.kind()) {
        case ROW_NUMBER -> current + 1L;
        case RANK -> firstPeer + 1L;
        case DENSE_RANK -> peerGroups;
        case PERCENT_RANK -> size == 1 ? 0.0 : firstPeer / (size - 1.0);
        case CUME_DIST -> endOfPeers / (double) size;
        case NTILE -> tile();
        case LAG -> shifted(-1);
        case LEAD -> shifted(1);
        case FIRST_VALUE -> start < end ? argument(0, start) : null;
        case LAST_VALUE -> start < end ? argument(0, end - 1) : null;
        case NTH_VALUE ->
            argument(1, current) instanceof Long n && positive(n, "22016") <= end - start
                ? argument(0, start + n.intValue() - 1)
                : null;
        case AGGREGATE -> aggregate(start, end);
      };
    }

    /** As in PostgreSQL, the count starts at the first row whose argument is not null. */
    private @Nullable Object tile() {
      if (argument(0, firstTiled) instanceof Long buckets) {
        return bucket(positive(buckets, "22014"), current - firstTiled);
      }
      firstTiled++;
      return null;
    }

    /** The first buckets each take one of the rows that are left over. */
    private Object bucket(long buckets, int row) {
      long small = members.size() / buckets;
      long large = members.size() % buckets;
      long inLarge = large * (small + 1);
      return 1 + (row < inLarge ? row / (small + 1) : large + (row - inLarge) / small);
    }

    private @Nullable Object shifted(int direction) {
      if (!(argument(1, current) instanceof Long offset)) {
        return null;
      }
      long other = current + direction * offset;
      return other >= 0 && other < members.size() ? argument(0, (int) other) : argument(2, current);
    }

    /** A frame that only grows is added to. One whose start moves is aggregated afresh. */
    private @Nullable Object aggregate(int start, int end) {
      if (accumulator == null || start != addedFrom) {
        frameMemory.release();
        accumulator = new Aggregate.Accumulator(Objects.requireNonNull(call.aggregate()));
        addedFrom = start;
        addedTo = start;
      } else if (end == addedTo) {
        return aggregated;
      }
      for (; addedTo < end; addedTo++) {
        run.visitRow();
        carried.restore(members.get(addedTo).saved, run);
        accumulator.add(run, frameMemory);
      }
      aggregated = accumulator.result(run);
      resultMemory.hold(Run.Memory.sizeOfValue(aggregated));
      return aggregated;
    }

    private @Nullable Object argument(int index, int member) {
      carried.restore(members.get(member).saved, run);
      return call.arguments().get(index).eval(run);
    }

    private static long positive(long count, String state) {
      if (count <= 0) {
        throw new SqlException(state, "the window function's argument must be greater than zero");
      }
      return count;
    }
  }
}
