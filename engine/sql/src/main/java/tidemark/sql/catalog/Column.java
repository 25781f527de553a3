package tidemark.sql.catalog;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Limits;
import tidemark.sql.Names;
import tidemark.sql.ResultColumn;

/**
 * A column of a table.
 *
 * @param defaultValue its {@code DEFAULT}
 * @param sequenceId where its values come from, unless {@code generation} is {@code NONE}
 * @param missingValue its value in rows that were stored before it was added
 * @param keptSequenceName null while its sequence is named after the table and the column
 */
public record Column(
    String name,
    DeclaredType declared,
    boolean notNull,
    @Nullable StoredExpression defaultValue,
    Generation generation,
    int sequenceId,
    @Nullable Object missingValue,
    @Nullable String keptSequenceName) {
  public Column(
      String name,
      DeclaredType declared,
      boolean notNull,
      @Nullable StoredExpression defaultValue,
      Generation generation,
      int sequenceId,
      @Nullable Object missingValue) {
    this(name, declared, notNull, defaultValue, generation, sequenceId, missingValue, null);
  }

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
    return new Column(
        name, declared, notNull, value, generation, sequenceId, missingValue, keptSequenceName);
  }

  public Column withNotNull() {
    return new Column(
        name, declared, true, defaultValue, generation, sequenceId, missingValue, keptSequenceName);
  }

  public Column withSequence(int id) {
    return new Column(
        name, declared, notNull, defaultValue, generation, id, missingValue, keptSequenceName);
  }

  public Column withMissingValue(@Nullable Object value) {
    return new Column(
        name, declared, notNull, defaultValue, generation, sequenceId, value, keptSequenceName);
  }

  /** Whether no statement can name it: it was dropped, or a mirror added it to tell rows apart. */
  public boolean isHidden() {
    return name.isEmpty();
  }

  public Column dropped() {
    return new Column("", declared, false, null, Generation.NONE, 0, null);
  }

  /** The column once it, or the table that is now so called, has been renamed. */
  public Column renamed(String newName, String table) {
    return new Column(
        newName,
        declared,
        notNull,
        defaultValue,
        generation,
        sequenceId,
        missingValue,
        sequenceName(table));
  }

  /** Null if it has no sequence. As in PostgreSQL, the longer name is cut to make the whole fit. */
  public @Nullable String sequenceName(String table) {
    if (generation == Generation.NONE || keptSequenceName != null) {
      return keptSequenceName;
    }
    int room = Limits.NAME_BYTES - "__seq".length();
    int ofColumn = Math.max(room / 2, room - table.getBytes(StandardCharsets.UTF_8).length);
    int ofTable = room - Math.min(ofColumn, name.getBytes(StandardCharsets.UTF_8).length);
    return Names.truncate(table, ofTable) + "_" + Names.truncate(name, ofColumn) + "_seq";
  }

  public ResultColumn asResult() {
    return new ResultColumn(name(), type(), declared().modifier());
  }
}
