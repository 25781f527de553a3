package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;

/**
 * A planned {@code SELECT}: computes each row's values, then applies DISTINCT, order and limits.
 */
public final class Selection {
  /** Takes a result row. The array is reused, and may have more values than there are columns. */
  public interface RowSink {
    /** False if no more rows are wanted. */
    boolean accept(@Nullable Object[] row);
  }

  private final List<ResultColumn> columns;
  private final RowProducer source;
  private final Expr[] values;
  private final boolean distinct;
  private final SortKey[] sortKeys;
  private final int presorted;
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
   * @param presorted by how many of them the source's rows come sorted
   */
  public Selection(
      List<ResultColumn> columns,
      RowProducer source,
      List<Expr> values,
      boolean distinct,
      List<SortKey> sortKeys,
      int presorted,
      Expr limit,
      Expr offset) {
    this(columns, source, values, distinct, sortKeys, presorted, limit, offset, _ -> true);
  }

  private Selection(
      List<ResultColumn> columns,
      RowProducer source,
      List<Expr> values,
      boolean distinct,
      List<SortKey> sortKeys,
      int presorted,
      Expr limit,
      Expr offset,
      Predicate<Expr> mayDefer) {
    this.columns = List.copyOf(columns);
    this.source = source;
    this.values = values.toArray(Expr[]::new);
    this.distinct = distinct;
    this.sortKeys = sortKeys.toArray(SortKey[]::new);
    this.presorted = presorted;
    this.limit = limit;
    this.offset = offset;
    BitSet sorted = new BitSet();
    sortKeys.forEach(key -> sorted.set(key.position()));
    for (int i = 0; i < values.size(); i++) {
      if (distinct || sortKeys.isEmpty() || !mayDefer.test(values.get(i))) {
        sorted.set(i);
      }
    }
    deciding = sorted.stream().toArray();
    deferred = IntStream.range(0, values.size()).filter(i -> !sorted.get(i)).toArray();
  }

  public List<ResultColumn> columns() {
    return columns;
  }

  /**
   * The same with each row's {@link #drivingKey}. It computes for every row whatever could fail, so
   * that whether it fails does not depend on the order in which the rows are met.
   */
  public Selection withDrivingKeys() {
    List<Expr> keyed = new ArrayList<>(List.of(values));
    keyed.add(new DrivingKey());
    return new Selection(
        columns,
        source,
        keyed,
        distinct,
        List.of(sortKeys),
        presorted,
        limit,
        offset,
        value -> value instanceof Expr.Slot || value instanceof DrivingKey);
  }

  public static byte[] drivingKey(@Nullable Object[] row) {
    return (byte[]) Objects.requireNonNull(row[row.length - 1]);
  }

  public void appendSortKeys(@Nullable Object[] row, ByteWriter out) {
    for (SortKey key : sortKeys) {
      key.appendTo(out, row);
    }
  }

  public long offset(Run run) {
    return count(offset, run, 0, "2201X", "OFFSET");
  }

  public long limit(Run run) {
    return count(limit, run, Long.MAX_VALUE, "2201W", "LIMIT");
  }

  /** How many rows come before the first that is beyond the limit. */
  public static long end(long skipped, long wanted) {
    return skipped + Math.min(wanted, Long.MAX_VALUE - skipped);
  }

  /** Its rows, with their columns in consecutive slots. */
  public RowProducer into(int firstSlot) {
    return new Derived(this, firstSlot);
  }

  /** One that has a row just when this has, and computes as little as it can. */
  public Selection forExistence() {
    return distinct && !isAbsent(offset)
        ? this
        : new Selection(List.of(), source, List.of(), false, List.of(), 0, limit, offset);
  }

  /** Whether it is just one row of expressions, so that {@link #loneRow} will do. */
  public boolean isLoneRow() {
    return source.equals(RowProducer.UNIT)
        && sortKeys.length == 0
        && isAbsent(limit)
        && isAbsent(offset);
  }

  private static boolean isAbsent(Expr clause) {
    return clause instanceof Expr.Constant constant && constant.value() == null;
  }

  /** Many clients hand in a token before each read, so this spares them the operators. */
  public ResultRows loneRow(Run run) {
    @Nullable Object[] computed = Expr.evalAll(values, run);
    ResultWriter result = new ResultWriter(columns.size(), 32);
    result.accept(computed);
    return result.finish();
  }

  /** False if the sink stopped it. */
  public boolean forEach(Run run, RowSink sink) {
    return forEach(source, run, offset(run), limit(run), sink);
  }

  /** The same over other rows, with another offset and limit. */
  public boolean forEach(RowProducer source, Run run, long skipped, long wanted, RowSink sink) {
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
      Sorter sorter = new Sorter(sortKeys, end(skipped, wanted), memory, run.source);
      source.forEach(
          run,
          () -> {
            if (isNew(row, seen, run, memory) && sorter.wants(row)) {
              compute(deferred, row, run);
              sorter.add(row);
            }
            return presorted == 0 || !sorter.isBeyond(row, presorted);
          });
      sorter.drain(window);
    }
    memory.release();
    return !window.stopped;
  }

  /** Computes the deciding values, and tells whether DISTINCT of the columns lets the row pass. */
  private boolean isNew(
      @Nullable Object[] row, @Nullable Set<Object> seen, Run run, Run.Memory memory) {
    compute(deciding, row, run);
    if (seen == null) {
      return true;
    }
    boolean added =
        seen.add(
            HashKeys.of(row.length == columns.size() ? row : Arrays.copyOf(row, columns.size())));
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

  private record Derived(Selection selection, int firstSlot) implements RowProducer {
    @Override
    public boolean forEach(Run run, Sink sink) {
      return selection.forEach(
          run,
          row -> {
            System.arraycopy(row, 0, run.slots, firstSlot, selection.columns.size());
            return sink.accept();
          });
    }
  }

  private record DrivingKey() implements Expr {
    @Override
    public SqlType type() {
      return SqlType.UNKNOWN;
    }

    @Override
    public @Nullable Object eval(Run run) {
      return run.drivingKey;
    }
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
