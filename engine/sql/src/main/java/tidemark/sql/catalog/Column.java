package tidemark.sql.catalog;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;

/**
 * A column of a table.
 *
 * @param defaultValue its {@code DEFAULT}
 * @param sequenceId where its values come from, unless {@code generation} is {@code NONE}
 * @param missingValue its value in rows that were stored before it was added
 */
public record Column(
    String name,
    DeclaredType declared,
    boolean notNull,
    @Nullable StoredExpression defaultValue,
    Generation generation,
    int sequenceId,
    @Nullable Object missingValue) {

  /** Whether a sequence numbers the column, and whether a statement may give a value instead. */
  public enum Generation {
    NONE,
    SERIAL,
    BY_DEFAULT,
    ALWAYS
  }

  public SqlType type() {
    return declared.type();
  }

  public @Nullable String defaultSql() {
    return defaultValue == null ? null : defaultValue.sql();
  }

  public Column withDefault(StoredExpression value) {
    return new Column(name, declared, notNull, value, generation, sequenceId, missingValue);
  }

  public Column withNotNull() {
    return new Column(name, declared, true, defaultValue, generation, sequenceId, missingValue);
  }

  public Column withSequence(int id) {
    return new Column(name, declared, notNull, defaultValue, generation, id, missingValue);
  }

  public Column withMissingValue(@Nullable Object value) {
    return new Column(name, declared, notNull, defaultValue, generation, sequenceId, value);
  }

  public ResultColumn asResult() {
    return new ResultColumn(name(), type(), declared().modifier());
  }
}
