package tidemark.sql.system;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.ResultColumn;

/**
 * A table of {@code pg_catalog} or {@code information_schema}.
 *
 * <p>Its columns are declared as words of the form {@code name[:type][=constant]}. The type is text
 * unless given, and a row gives values only for the columns that have no constant.
 */
final class SystemTable {
  private static final Map<String, SqlType> TYPES =
      Map.of(
          "int",
          SqlType.INTEGER,
          "int2",
          SqlType.SMALLINT,
          "bool",
          SqlType.BOOLEAN,
          "int[]",
          SqlType.INTEGER_ARRAY,
          "int2[]",
          SqlType.SMALLINT_ARRAY,
          "text[]",
          SqlType.TEXT_ARRAY,
          "vector",
          SqlType.INT2VECTOR);

  /** Takes the rows of a table. An {@code Integer} may stand for a {@code Long}. */
  interface Sink {
    void row(@Nullable Object... values);
  }

  private final List<ResultColumn> columns = new ArrayList<>();
  private final List<@Nullable Object> constants = new ArrayList<>();
  private final List<Integer> varying = new ArrayList<>();
  private final BiConsumer<SystemTables, Sink> contents;

  SystemTable(String declaration, BiConsumer<SystemTables, Sink> contents) {
    this.contents = contents;
    for (String column : declaration.strip().split("\\s+", -1)) {
      String[] parts = column.split("=", 2);
      String[] nameAndType = parts[0].split(":", 2);
      SqlType type =
          nameAndType.length == 1
              ? SqlType.TEXT
              : Objects.requireNonNull(TYPES.get(nameAndType[1]));
      if (parts.length == 1) {
        varying.add(columns.size());
      }
      constants.add(
          parts.length == 1 || parts[1].equals("null")
              ? null
              : TextFormat.parse(type, parts[1], ZoneOffset.UTC));
      columns.add(new ResultColumn(nameAndType[0], type));
    }
  }

  /** A table of things that Tidemark does not have. */
  static SystemTable empty(String declaration) {
    return new SystemTable(declaration, (_, _) -> {});
  }

  List<ResultColumn> columns() {
    return columns;
  }

  List<List<@Nullable Object>> rows(SystemTables tables) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    contents.accept(
        tables,
        values -> {
          @Nullable Object[] row = constants.toArray();
          for (int i = 0; i < varying.size(); i++) {
            row[varying.get(i)] =
                values[i] instanceof Integer small ? (Object) small.longValue() : values[i];
          }
          rows.add(Arrays.asList(row));
        });
    return rows;
  }
}
