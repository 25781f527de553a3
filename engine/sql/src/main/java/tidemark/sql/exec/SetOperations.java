package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Combines sources that all put their rows in the same slots. */
public final class SetOperations {
  private SetOperations() {}

  /** The first of each set of rows that are equal in these values. */
  public static RowProducer distinct(RowProducer rows, List<Expr> values) {
    Expr[] keys = values.toArray(Expr[]::new);
    return (run, sink) -> {
      Run.Memory memory = run.memory();
      Set<Object> seen = new HashSet<>();
      boolean finished =
          rows.forEach(run, () -> !isNew(Expr.evalAll(keys, run), seen, memory) || sink.accept());
      memory.release();
      return finished;
    };
  }

  /**
   * {@code INTERSECT ALL} or {@code EXCEPT ALL}: pairs rows of the left with equal ones of the
   * right, and gives either those that found a partner or the others.
   */
  public static RowProducer paired(
      RowProducer left, RowProducer right, SavedSlots columns, boolean wantsPaired) {
    return (run, sink) -> {
      Run.Memory memory = run.memory();
      Map<Object, long[]> unpaired = new HashMap<>();
      right.forEach(
          run,
          () -> {
            @Nullable Object[] row = columns.save(run);
            if (unpaired.computeIfAbsent(HashKeys.of(row), _ -> new long[1])[0]++ == 0) {
              memory.hold(row);
            }
            return true;
          });
      boolean finished =
          left.forEach(
              run,
              () -> {
                long[] count = unpaired.get(HashKeys.of(columns.save(run)));
                return (count != null && count[0]-- > 0) != wantsPaired || sink.accept();
              });
      memory.release();
      return finished;
    };
  }

  /**
   * The seed's rows, then the step's for as long as it gives any.
   *
   * @param workingSlot takes the rows of the last round, for the step's {@link #workingTable}
   */
  public static RowProducer recursive(
      RowProducer seed, RowProducer step, SavedSlots columns, boolean all, int workingSlot) {
    return (run, sink) -> {
      Run.Memory seenMemory = run.memory();
      Run.Memory lastMemory = run.memory();
      Set<Object> seen = new HashSet<>();
      boolean wanted = true;
      for (RowProducer round = seed; round != null; ) {
        Run.Memory memory = run.memory();
        List<@Nullable Object[]> added = new ArrayList<>();
        wanted =
            round.forEach(
                run,
                () -> {
                  @Nullable Object[] row = columns.save(run);
                  if (!all && !isNew(row, seen, seenMemory)) {
                    return true;
                  }
                  memory.hold(row);
                  added.add(row);
                  return sink.accept();
                });
        lastMemory.release();
        lastMemory = memory;
        run.slots[workingSlot] = added;
        round = wanted && !added.isEmpty() ? step : null;
      }
      lastMemory.release();
      seenMemory.release();
      return wanted;
    };
  }

  public static RowProducer workingTable(int workingSlot, SavedSlots columns) {
    return (run, sink) -> {
      for (Object row : (List<?>) Objects.requireNonNull(run.slots[workingSlot])) {
        run.visitRow();
        columns.restore((Object[]) row, run);
        if (!sink.accept()) {
          return false;
        }
      }
      return true;
    };
  }

  /** {@code DISTINCT ON}: of the rows that are equal in some values, the first in an order. */
  public static RowProducer firstOfEach(
      RowProducer rows, List<Expr> by, Ordering order, SavedSlots carried) {
    record Best(@Nullable Object[] sortValues, @Nullable Object[] row) {}
    Expr[] keys = by.toArray(Expr[]::new);
    return (run, sink) -> {
      Run.Memory memory = run.memory();
      Map<Object, Best> groups = new LinkedHashMap<>();
      rows.forEach(
          run,
          () -> {
            Object key = HashKeys.of(keys, run);
            @Nullable Object[] sortValues = order.evaluate(run);
            Best best = groups.get(key);
            if (best == null || order.compare(sortValues, best.sortValues) < 0) {
              if (best != null) {
                memory.drop(best.sortValues);
                memory.drop(best.row);
              }
              best = new Best(sortValues, carried.save(run));
              memory.hold(best.sortValues);
              memory.hold(best.row);
              groups.put(key, best);
            }
            return true;
          });
      boolean wanted = true;
      for (Iterator<Best> rest = groups.values().iterator(); wanted && rest.hasNext(); ) {
        carried.restore(rest.next().row, run);
        wanted = sink.accept();
      }
      memory.release();
      return wanted;
    };
  }

  private static boolean isNew(@Nullable Object[] row, Set<Object> seen, Run.Memory memory) {
    boolean added = seen.add(HashKeys.of(row));
    if (added) {
      memory.hold(row);
    }
    return added;
  }
}
