package tidemark.sql.exec;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.sql.exec.Aggregate.Accumulator;

/**
 * The ways to turn rows into groups. Each gives one row a group, with its aggregates in their slots
 * and the columns of its first row in theirs, so that later expressions need no rewriting.
 */
public final class Grouping {
  private static final int ACCUMULATOR_BYTES = 64;

  private record Group(@Nullable Object[] firstRow, Accumulator[] accumulators) {}

  private Grouping() {}

  /** All the rows as one group, even if there are none. */
  public static RowProducer whole(RowProducer rows, List<Aggregate> aggregates) {
    return (run, sink) -> {
      Run.Memory memory = run.memory();
      Accumulator[] accumulators = Aggregate.start(aggregates);
      rows.forEach(run, () -> add(accumulators, run, memory));
      memory.release();
      return finish(accumulators, run, sink);
    };
  }

  /** Groups by a hash table, and gives the groups in the order of their first rows. */
  public static RowProducer hashed(
      RowProducer rows, List<Expr> by, List<Aggregate> aggregates, SavedSlots carried) {
    Expr[] keys = by.toArray(Expr[]::new);
    return (run, sink) -> {
      Run.Memory memory = run.memory();
      Map<Object, Group> groups = new LinkedHashMap<>();
      Function<Object, Group> newGroup =
          key -> {
            @Nullable Object[] firstRow = carried.save(run);
            memory.hold(
                2 * Run.Memory.sizeOf(firstRow)
                    + HashKeys.bytesOf(key)
                    + (long) ACCUMULATOR_BYTES * aggregates.size());
            return new Group(firstRow, Aggregate.start(aggregates));
          };
      rows.forEach(
          run,
          () ->
              add(
                  groups.computeIfAbsent(HashKeys.of(keys, run), newGroup).accumulators,
                  run,
                  memory));
      boolean wanted = true;
      for (Iterator<Group> rest = groups.values().iterator(); wanted && rest.hasNext(); ) {
        Group group = rest.next();
        carried.restore(group.firstRow, run);
        wanted = finish(group.accumulators, run, sink);
      }
      memory.release();
      return wanted;
    };
  }

  /** Groups rows that come sorted by the keys. It holds one group at a time, and can stop early. */
  public static RowProducer sorted(
      RowProducer rows, List<Expr> by, List<Aggregate> aggregates, SavedSlots carried) {
    Expr[] keys = by.toArray(Expr[]::new);
    return (run, sink) -> {
      Run.Memory memory = run.memory();
      Accumulator[] accumulators = Aggregate.start(aggregates);
      var group =
          new RowProducer.Sink() {
            @Nullable Object key;
            @Nullable Object[] firstRow = {};

            @Override
            public boolean accept() {
              Object next = HashKeys.of(keys, run);
              if (!next.equals(key)) {
                @Nullable Object[] row = carried.save(run);
                if (!end()) {
                  return false;
                }
                carried.restore(row, run);
                key = next;
                firstRow = row;
              }
              return add(accumulators, run, memory);
            }

            boolean end() {
              if (key == null) {
                return true;
              }
              carried.restore(firstRow, run);
              memory.release();
              return finish(accumulators, run, sink);
            }
          };
      return rows.forEach(run, group) && group.end();
    };
  }

  /**
   * One group for each row of the table that drives a join. It needs no hash table and no copies,
   * and can stop early.
   *
   * @param joined what is joined to the driver, in order
   */
  public static RowProducer perDriverRow(
      RowProducer driver, List<RowProducer> joined, List<Aggregate> aggregates) {
    return (run, sink) -> {
      Run.Memory joinMemory = run.memory();
      Run.Memory groupMemory = run.memory();
      Accumulator[] accumulators = Aggregate.start(aggregates);
      boolean[] hasRows = {false};
      RowProducer.Sink innermost =
          () -> {
            hasRows[0] = true;
            return add(accumulators, run, groupMemory);
          };
      RowProducer.Sink group = nest(joined, innermost, run, joinMemory);
      boolean finished =
          driver.forEach(
              run,
              () -> {
                hasRows[0] = false;
                group.accept();
                groupMemory.release();
                return !hasRows[0] || finish(accumulators, run, sink);
              });
      joinMemory.release();
      return finished;
    };
  }

  private static RowProducer.Sink nest(
      List<RowProducer> joined, RowProducer.Sink innermost, Run run, Run.Memory memory) {
    RowProducer.Sink sink = innermost;
    for (RowProducer source : joined.reversed()) {
      RowProducer inner = source.forRepeatedUse(memory);
      RowProducer.Sink next = sink;
      sink = () -> inner.forEach(run, next);
    }
    return sink;
  }

  private static boolean add(Accumulator[] accumulators, Run run, Run.Memory memory) {
    for (Accumulator accumulator : accumulators) {
      accumulator.add(run, memory);
    }
    return true;
  }

  private static boolean finish(Accumulator[] accumulators, Run run, RowProducer.Sink sink) {
    for (Accumulator accumulator : accumulators) {
      accumulator.finish(run);
    }
    return sink.accept();
  }
}
