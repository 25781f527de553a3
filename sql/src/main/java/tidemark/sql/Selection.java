package tidemark.sql;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/**
 * A planned {@code SELECT}: computes each row's values, then applies DISTINCT, order and limits.
 */
final class Selection {
  /** Takes a result row. The array is reused, and may have more values than there are columns. */
  interface RowSink {
    /** False if no more rows are wanted. */
    boolean accept(@Nullable Object[] row);
  }

  private final List<ResultColumn> columns;
  private final Source source;
  private final Expr[] values;
  private final boolean distinct;
  private final SortKey[] sortKeys;
  private final Expr limit;
  private final Expr offset;

  /** The positions of the values that decide whether a row is wanted, and those of the others. */
  private final int[] deciding;

  private final int[] deferred;

  /**
   * Makes a selection.
   *
   * @param values those of the columns, then any that are only sorted by
   * @param sortKeys none if the source's order will do
   */
  Selection(
      List<ResultColumn> columns,
      Source source,
      List<Expr> values,
      boolean distinct,
      List<SortKey> sortKeys,
      Expr limit,
      Expr offset) {
    this.columns = List.copyOf(columns);
    this.source = source;
    this.values = values.toArray(Expr[]::new);
    this.distinct = distinct;
    this.sortKeys = sortKeys.toArray(SortKey[]::new);
    this.limit = limit;
    this.offset = offset;
    BitSet sorted = new BitSet();
    sortKeys.forEach(key -> sorted.set(key.position()));
    if (distinct || sortKeys.isEmpty()) {
      sorted.set(0, values.size());
    }
    deciding = sorted.stream().toArray();
    deferred = IntStream.range(0, values.size()).filter(i -> !sorted.get(i)).toArray();
  }

  List<ResultColumn> columns() {
    return columns;
  }

  /** Its rows as those of a relation with slots of its own. */
  Relation asRelation(Compilation compilation, String alias) {
    int firstSlot = compilation.newSlots(columns.size());
    Source rows =
        (run, sink) ->
            forEach(
                run,
                row -> {
                  System.arraycopy(row, 0, run.slots, firstSlot, columns.size());
                  return sink.accept();
                });
    return new Relation(alias, firstSlot, columns, null, rows);
  }

  /** False if the sink stopped it. */
  boolean forEach(Run run, RowSink sink) {
    long skipped = count(offset, run, 0, "2201X", "OFFSET");
    long wanted = count(limit, run, Long.MAX_VALUE, "2201W", "LIMIT");
    if (wanted == 0) {
      return true;
    }
    Window window = new Window(skipped, wanted, sink);
    @Nullable Object[] row = new Object[values.length];
    Run.Memory memory = run.memory();
    Set<Object> seen = distinct ? new HashSet<>() : null;
    if (sortKeys.length == 0) {
      source.forEach(run, () -> !isNew(row, seen, run, memory) || window.accept(row));
    } else {
      Sorter sorter =
          new Sorter(sortKeys, skipped + Math.min(wanted, Long.MAX_VALUE - skipped), memory);
      source.forEach(
          run,
          () -> {
            if (isNew(row, seen, run, memory) && sorter.wants(row)) {
              compute(deferred, row, run);
              sorter.add(row);
            }
            return true;
          });
      sorter.drain(window);
    }
    memory.release();
    return !window.stopped;
  }

  /** Computes the deciding values, and tells whether DISTINCT lets the row pass. */
  private boolean isNew(
      @Nullable Object[] row, @Nullable Set<Object> seen, Run run, Run.Memory memory) {
    compute(deciding, row, run);
    if (seen == null) {
      return true;
    }
    boolean added = seen.add(HashKeys.of(row));
    if (added) {
      memory.hold(row);
    }
    return added;
  }

  private void compute(int[] positions, @Nullable Object[] row, Run run) {
    for (int position : positions) {
      row[position] = values[position].eval(run);
    }
  }

  private static long count(Expr clause, Run run, long ifNull, String state, String name) {
    if (!(clause.eval(run) instanceof Long count)) {
      return ifNull;
    }
    if (count < 0) {
      throw new SqlException(state, name + " must not be negative");
    }
    return count;
  }

  /** Applies OFFSET and LIMIT, and asks for no row beyond the last that it passes on. */
  private static final class Window implements RowSink {
    private final RowSink sink;
    private long toSkip;
    private long toPass;
    private boolean stopped;

    Window(long toSkip, long toPass, RowSink sink) {
      this.toSkip = toSkip;
      this.toPass = toPass;
      this.sink = sink;
    }

    @Override
    public boolean accept(@Nullable Object[] row) {
      if (toSkip > 0) {
        toSkip--;
        return true;
      }
      stopped = !sink.accept(row);
      return !stopped && --toPass > 0;
    }
  }
}
