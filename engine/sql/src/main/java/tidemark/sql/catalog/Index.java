package tidemark.sql.catalog;

import java.util.Collections;
import java.util.List;

/**
 * An ordering of a table's rows.
 *
 * @param columns the indexed columns, by position. A secondary key goes on with the primary key.
 * @param forms one for each of those columns
 * @param constraint whether it stands for a {@code PRIMARY KEY} or {@code UNIQUE} constraint
 */
public record Index(
    int id,
    String name,
    List<Integer> columns,
    List<KeyForm> forms,
    boolean unique,
    boolean constraint) {
  public Index(int id, String name, List<Integer> columns, boolean unique, boolean constraint) {
    this(id, name, columns, Collections.nCopies(columns.size(), KeyForm.PLAIN), unique, constraint);
  }

  /** At any position of its key. */
  public KeyForm form(int position) {
    return position < forms.size() ? forms.get(position) : KeyForm.PLAIN;
  }

  /** The position at which it has a column's own value, or -1. */
  public int positionOf(int column) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i) == column && forms.get(i).isPlain()) {
        return i;
      }
    }
    return -1;
  }
}
