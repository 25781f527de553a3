package tidemark.sql.exec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Lexeme;

/** The functions that find a column's sequence by name. Each gives null if an argument is null. */
public interface SequenceCall extends Scalar.Volatile {

  static long highest(SqlType type) {
    return type == SqlType.SMALLINT
        ? Short.MAX_VALUE
        : type == SqlType.INTEGER ? Integer.MAX_VALUE : Long.MAX_VALUE;
  }

  /** {@code setval}, which takes the sequence, a value, and whether that value is used up. */
  record SetValue(Catalog catalog, List<Expr> operands) implements SequenceCall {
    @Override
    public SqlType type() {
      return SqlType.BIGINT;
    }

    @Override
    public @Nullable Object eval(Run run) {
      if (!(operands.get(0).eval(run) instanceof String name
          && operands.get(1).eval(run) instanceof Long value
          && operands.get(2).eval(run) instanceof Boolean isUsed)) {
        return null;
      }
      Column column = owner(Lexeme.relationName(name));
      if (value < 1 || value > highest(column.type())) {
        throw Errors.of(
            "22003",
            "setval: value %d is out of bounds for sequence %s (1..%d)",
            value,
            name,
            highest(column.type()));
      }
      if (!(run.source instanceof Workspace workspace)) {
        throw Errors.unsupported("setval in a statement that only reads");
      }
      workspace.setLastValue(column.sequenceId(), isUsed ? value : value - 1);
      return value;
    }

    private Column owner(String sequence) {
      List<Column> owners =
          catalog.tables().stream()
              .flatMap(
                  table ->
                      table.columns().stream()
                          .filter(column -> sequence.equals(column.sequenceName(table.name()))))
              .toList();
      if (owners.size() > 1) {
        throw Errors.unsupported("setval of a name that several sequences have");
      }
      if (owners.isEmpty()) {
        catalog.requireTable(sequence);
        throw Errors.of("42809", "\"%s\" is not a sequence", sequence);
      }
      return owners.getFirst();
    }
  }

  /** {@code pg_get_serial_sequence}, which takes a table and a column. */
  record NameOf(Catalog catalog, List<Expr> operands) implements SequenceCall {
    @Override
    public SqlType type() {
      return SqlType.TEXT;
    }

    @Override
    public @Nullable Object eval(Run run) {
      return operands.get(0).eval(run) instanceof String table
              && operands.get(1).eval(run) instanceof String column
          ? nameOf(catalog, table, column)
          : null;
    }
  }

  static @Nullable String nameOf(Catalog catalog, String writtenTable, String column) {
    Table table = catalog.requireTable(Lexeme.relationName(writtenTable));
    if (column.isEmpty() || table.position(column) < 0) {
      throw Errors.noColumn(table.name(), column);
    }
    String name = table.columns().get(table.position(column)).sequenceName(table.name());
    return name == null ? null : "public." + Lexeme.written(name);
  }
}
