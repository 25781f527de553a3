package tidemark.sql.exec;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.sql.RowCursor;

/**
 * An integer or numeric column that only a sum uses. It is read from the row under its scan's
 * cursor, as digits and a scale, since making an object of each value is most of what a sum would
 * cost.
 */
public record StoredNumber(int cursorSlot, int column, SqlType type, @Nullable Object missingValue)
    implements Expr {
  public static Expr of(Relation relation, int slot) {
    int column = slot - relation.firstSlot();
    Object missingValue = relation.requireTable().columns().get(column).missingValue();
    return new StoredNumber(
        relation.cursorSlot(), column, relation.slot(column).type(), missingValue);
  }

  @Override
  public @Nullable Object eval(Run run) {
    RowCursor row = cursor(run);
    int position = position(row);
    return position < 0 ? missingValue : Rows.valueAt(row.array(), position);
  }

  @Override
  public boolean depends(int ways) {
    return (ways & ON_ROW) != 0;
  }

  /** Adds the value if it is an integer or a small numeric, and tells whether it was. */
  boolean addIfSmall(Run run, Aggregate.Accumulator sum) {
    RowCursor cursor = cursor(run);
    int position = position(cursor);
    byte[] row = cursor.array();
    if (position >= 0 && Rows.isInteger(row, position)) {
      sum.addDigits(Rows.integerAt(row, position), 0);
      return true;
    }
    if (position < 0 || !Rows.isSmallNumeric(row, position)) {
      return false;
    }
    sum.addDigits(Rows.unscaledAt(row, position), Rows.scaleAt(row, position));
    return true;
  }

  private RowCursor cursor(Run run) {
    return (RowCursor) Objects.requireNonNull(run.slots[cursorSlot]);
  }

  /** Where the value starts, or -1 if the row is older than the column. */
  private int position(RowCursor cursor) {
    byte[] row = cursor.array();
    int position = cursor.offset();
    int end = position + cursor.length();
    for (int i = 0; i < column && position < end; i++) {
      position = Rows.skip(row, position);
    }
    return position < end ? position : -1;
  }
}
