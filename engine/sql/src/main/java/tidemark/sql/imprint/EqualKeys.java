package tidemark.sql.imprint;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Equality;

/** Finds where in an index the rows lie of which an equality holds. */
public final class EqualKeys {
  private EqualKeys() {}

  /** A range for each value. None if no index starts with the column, or a value is in doubt. */
  public static List<KeyRange> of(
      Equality equality, Table table, Shape query, List<? extends @Nullable Object> arguments) {
    int position = table.position(equality.column());
    Index index =
        table.indexes().stream()
            .filter(each -> each.positionOf(position) == 0)
            .findFirst()
            .orElse(null);
    if (index == null) {
      return List.of();
    }
    GivenValues given = new GivenValues(query, arguments);
    Column column = table.columns().get(position);
    Bounds bounds =
        equality.isOfArray()
            ? given.amongElements(equality.values().getFirst(), column)
            : given.among(equality.values(), column);
    return bounds instanceof Bounds.Among(var keys)
        ? keys.stream().map(key -> KeyRange.prefix(index.id(), key)).toList()
        : List.of();
  }
}
