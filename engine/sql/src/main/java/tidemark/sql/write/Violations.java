package tidemark.sql.write;

import java.time.ZoneId;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlException.Field;
import tidemark.core.TextFormat;
import tidemark.sql.Errors;
import tidemark.sql.Names;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Lexeme;

/** The errors for rows that break a table's constraints, with the fields that PostgreSQL sends. */
record Violations(Table table, ZoneId zone) {
  private static final int MAX_VALUE_BYTES = 64;
  private static final int MAX_DETAIL_BYTES = 8192;

  SqlException nullIn(String column, @Nullable Object[] row) {
    return named(
            Errors.of(
                "23502",
                "null value in column \"%s\" of relation \"%s\" violates not-null constraint",
                column,
                table.name()),
            Field.COLUMN,
            column)
        .with(Field.DETAIL, failing(row));
  }

  SqlException failedCheck(String check, @Nullable Object[] row) {
    return named(
            Errors.of(
                "23514",
                "new row for relation \"%s\" violates check constraint \"%s\"",
                table.name(),
                check),
            Field.CONSTRAINT,
            check)
        .with(Field.DETAIL, failing(row));
  }

  SqlException duplicate(Index index, @Nullable Object[] row) {
    return named(
            Errors.of(
                "23505", "duplicate key value violates unique constraint \"%s\"", index.name()),
            Field.CONSTRAINT,
            index.name())
        .with(Field.DETAIL, key(index, row) + " already exists.");
  }

  SqlException existingNull(String column) {
    return named(
        Errors.of(
            "23502", "column \"%s\" of relation \"%s\" contains null values", column, table.name()),
        Field.COLUMN,
        column);
  }

  SqlException existingFailure(String check) {
    return named(
        Errors.of(
            "23514",
            "check constraint \"%s\" of relation \"%s\" is violated by some row",
            check,
            table.name()),
        Field.CONSTRAINT,
        check);
  }

  SqlException existingDuplicate(Index index, @Nullable Object[] row) {
    return named(
            Errors.of("23505", "could not create unique index \"%s\"", index.name()),
            Field.CONSTRAINT,
            index.name())
        .with(Field.DETAIL, key(index, row) + " is duplicated.");
  }

  private SqlException named(SqlException error, Field part, String name) {
    return error.with(Field.SCHEMA, "public").with(Field.TABLE, table.name()).with(part, name);
  }

  private String key(Index index, @Nullable Object[] row) {
    StringJoiner names = new StringJoiner(", ");
    StringJoiner values = new StringJoiner(", ");
    for (int column : index.columns()) {
      names.add(Lexeme.written(table.columns().get(column).name()));
      values.add(text(column, row));
    }
    return "Key (" + names + ")=(" + cut(values.toString(), MAX_DETAIL_BYTES) + ")";
  }

  private String failing(@Nullable Object[] row) {
    StringJoiner values = new StringJoiner(", ");
    table.visiblePositions().forEach(column -> values.add(cut(text(column, row), MAX_VALUE_BYTES)));
    return "Failing row contains (" + cut(values.toString(), MAX_DETAIL_BYTES) + ").";
  }

  private String text(int column, @Nullable Object[] row) {
    Object value = row[column];
    return value == null
        ? "null"
        : TextFormat.format(table.columns().get(column).type(), value, zone);
  }

  private static String cut(String text, int maxBytes) {
    String start = Names.truncate(text, maxBytes);
    return start.length() < text.length() ? start + "..." : text;
  }
}
