package tidemark.postgres.catalog;

import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.ColumnTypes.Carried;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.KeyForm;

/**
 * A table that can be mirrored.
 *
 * @param columns one for each that it has ever had, so that stored rows outlive changes of them.
 *     Positions below are in this list.
 * @param keys what identifies a row, and then the secondary indexes
 * @param leaves the tables that hold its rows: itself, or its partitions
 * @param shape stays the same for as long as its pages can be read by one plan. Null until every
 *     leaf is published.
 */
public record Followable(
    Relation table,
    List<Carried> columns,
    List<IndexKey> keys,
    List<Leaf> leaves,
    RowBasis basis,
    @Nullable UUID shape)
    implements TableVerdict {
  /** Columns, by their positions. */
  public record IndexKey(String name, List<Integer> columns, List<KeyForm> forms) {
    IndexKey(String name, List<Integer> columns) {
      this(name, columns, Collections.nCopies(columns.size(), KeyForm.PLAIN));
    }

    public boolean isThatOf(Index index) {
      return columns.equals(index.columns()) && forms.equals(index.forms());
    }

    boolean startsWith(IndexKey other) {
      return Collections.indexOfSubList(columns, other.columns) == 0
          && Collections.indexOfSubList(forms, other.forms) == 0;
    }
  }

  /** In the place of an index's name: the whole row. */
  public static final String NO_INDEX = "";

  /**
   * A table that holds rows.
   *
   * @param positions for each of its own columns, in order, where that is in the root
   * @param needsWholeRow as its replica identity, before it can be published
   */
  public record Leaf(Relation table, List<Integer> positions, boolean needsWholeRow) {}

  /** Whether an earlier reading of the catalog showed the same. */
  public boolean isAsBefore(@Nullable Followable earlier) {
    return earlier != null && table.equals(earlier.table) && basis.equals(earlier.basis);
  }

  /** Its key is then a column that the mirror adds after the others. */
  public boolean isKeyless() {
    return keys.getFirst().name.equals(NO_INDEX);
  }

  public List<Integer> keyColumns() {
    return keys.getFirst().columns;
  }
}
