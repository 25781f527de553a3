package tidemark.conformance;

import java.util.List;
import tidemark.core.SqlType;

/**
 * What the generators know of a table.
 *
 * @param uniqueKeys the primary key first
 */
record TableModel(String name, List<Field> fields, List<List<Field>> uniqueKeys) {
  /** A column, perhaps qualified by its table's alias. */
  record Field(String name, SqlType type) {}

  List<Field> primaryKey() {
    return uniqueKeys.getFirst();
  }

  boolean isInUniqueKey(Field field) {
    return uniqueKeys.stream().anyMatch(key -> key.contains(field));
  }

  static List<Field> qualify(String alias, List<Field> fields) {
    return fields.stream()
        .map(field -> new Field(alias + "." + field.name(), field.type()))
        .toList();
  }

  static String names(List<Field> fields) {
    return String.join(", ", fields.stream().map(Field::name).toList());
  }
}
