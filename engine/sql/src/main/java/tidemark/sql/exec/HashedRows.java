package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The inner side of a hash join: a relation's rows, read once and then found by key. With no keys
 * it gives them all each time.
 *
 * @param keys over the relation's own columns
 * @param probes what each key must equal, over the rows joined so far
 * @param conditions the rest of the join's condition
 * @param carried the relation's slots that are used later
 */
public record HashedRows(
    RowProducer rows, Expr[] keys, Expr[] probes, Expr[] conditions, SavedSlots carried)
    implements RowProducer {

  @Override
  public boolean forEach(Run run, Sink sink) {
    throw new IllegalStateException("hashed rows are only the inner side of a join");
  }

  @Override
  public RowProducer forRepeatedUse(Run.Memory memory) {
    return new RowProducer() {
      private @Nullable RowProducer filled;

      @Override
      public boolean forEach(Run run, Sink sink) {
        if (filled == null) {
          filled = filled(run, memory);
        }
        return filled.forEach(run, sink);
      }
    };
  }

  /** Reads the rows now. */
  RowProducer filled(Run run, Run.Memory memory) {
    Map<Object, List<@Nullable Object[]>> table = build(run, memory);
    return (_, sink) -> {
      for (@Nullable Object[] row :
          table.getOrDefault(HashKeys.ofNonNull(probes, run), List.of())) {
        run.visitRow();
        carried.restore(row, run);
        if (Expr.allHold(conditions, run) && !sink.accept()) {
          return false;
        }
      }
      return true;
    };
  }

  private Map<Object, List<@Nullable Object[]>> build(Run run, Run.Memory memory) {
    Map<Object, List<@Nullable Object[]>> table = new HashMap<>();
    rows.forEach(
        run,
        () -> {
          Object key = HashKeys.ofNonNull(keys, run);
          if (key != null) {
            @Nullable Object[] row = carried.save(run);
            memory.hold(2 * Run.Memory.sizeOf(row) + HashKeys.bytesOf(key));
            table.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(row);
          }
          return true;
        });
    return table;
  }
}
