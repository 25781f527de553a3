package tidemark.sql.exec;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.ResultColumn;
import tidemark.sql.catalog.Table;

/**
 * A table, or something that stands for one, in a statement. Its columns have consecutive slots.
 *
 * @param table null if its rows are computed
 */
public record Relation(
    String alias, int firstSlot, List<ResultColumn> columns, @Nullable Table table) {

  public Expr.Slot slot(int column) {
    return new Expr.Slot(firstSlot + column, columns.get(column).type());
  }

  public List<Expr> values() {
    return IntStream.range(0, columns.size()).<Expr>mapToObj(this::slot).toList();
  }

  /** The slot after its columns, in which a table's scan keeps its cursor. */
  public int cursorSlot() {
    return firstSlot + columns.size();
  }

  public boolean hasSlot(int slot) {
    return slot >= firstSlot && slot < cursorSlot();
  }

  public BitSet slots() {
    BitSet slots = new BitSet();
    slots.set(firstSlot, cursorSlot());
    return slots;
  }

  /** Whether an expression uses no row but this relation's. */
  public boolean covers(Expr value) {
    return Expr.slotsOf(List.of(value)).stream().allMatch(this::hasSlot);
  }

  /** The positions of its columns that have one of these slots. */
  public BitSet columnsAmong(BitSet slots) {
    return slots.get(firstSlot, cursorSlot());
  }

  /** Makes a decoded row its current one. */
  public void setRow(@Nullable Object[] values, Run run) {
    System.arraycopy(values, 0, run.slots, firstSlot, columns.size());
  }

  public Table requireTable() {
    return Objects.requireNonNull(table);
  }

  public Relation named(String name) {
    return new Relation(name, firstSlot, columns, table);
  }
}
