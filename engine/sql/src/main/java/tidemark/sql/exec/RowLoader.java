package tidemark.sql.exec;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.sql.catalog.Column;

/** Decodes some columns of a stored row into their slots, and reads no further than the last. */
public final class RowLoader {
  static final RowLoader NONE = new RowLoader(0, new int[0], List.of());

  private final int firstSlot;
  private final int[] columns;
  private final @Nullable Object[] missingValues;

  private RowLoader(int firstSlot, int[] columns, List<Column> definitions) {
    this.firstSlot = firstSlot;
    this.columns = columns;
    missingValues = definitions.stream().map(Column::missingValue).toArray();
  }

  /** A loader of those of the slots that belong to the relation, which is a table. */
  public static RowLoader of(Relation relation, BitSet slots) {
    int[] columns = relation.columnsAmong(slots).stream().toArray();
    return new RowLoader(relation.firstSlot(), columns, relation.requireTable().columns());
  }

  public void load(byte[] row, int offset, int length, @Nullable Object[] slots) {
    int end = offset + length;
    int position = offset;
    int column = 0;
    for (int wanted : columns) {
      for (; column < wanted && position < end; column++) {
        position = Rows.skip(row, position);
      }
      slots[firstSlot + wanted] =
          position < end ? Rows.valueAt(row, position) : missingValues[wanted];
    }
  }
}
