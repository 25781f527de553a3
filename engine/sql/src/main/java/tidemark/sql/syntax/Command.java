package tidemark.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Column;

/** A statement that is planned, as it was written. */
public sealed interface Command {
  /** A set operation or a {@code VALUES} list is a query that takes all from one such relation. */
  record Select(
      List<CommonTable> with,
      boolean distinct,
      List<Node> distinctOn,
      List<Item> items,
      List<From> from,
      @Nullable Node where,
      List<Node> groupBy,
      @Nullable Node having,
      List<Sort> orderBy,
      @Nullable Node limit,
      @Nullable Node offset,
      boolean locking)
      implements Command {
    public boolean hasOnlyItemsAndFrom() {
      return equals(
          new Select(
              List.of(), false, List.of(), items, from, null, List.of(), null, List.of(), null,
              null, false));
    }

    Select giving(Item only) {
      return new Select(
          with,
          distinct,
          distinctOn,
          List.of(only),
          from,
          where,
          groupBy,
          having,
          orderBy,
          limit,
          offset,
          locking);
    }
  }

  /** An entry of a select list or of {@code RETURNING}. */
  record Item(Node node, @Nullable String alias) {}

  record Sort(Node node, boolean descending, boolean nullsFirst) {}

  /** How a relation is joined to those before it. */
  enum Join {
    /** It is the first, or follows a comma. */
    NONE,
    INNER,
    LEFT,
    RIGHT
  }

  /** A relation of a {@code FROM} clause. Joins that nest to the left make a list. */
  record From(
      Origin origin,
      String alias,
      List<String> columnAliases,
      Join join,
      @Nullable Node on,
      List<String> using) {}

  /** Where a relation's rows come from. */
  sealed interface Origin {}

  record NamedTable(@Nullable String schema, String name) implements Origin {}

  record DerivedTable(Select select, boolean lateral) implements Origin {}

  /** Joins in parentheses, on the right of another. */
  record NestedJoin(List<From> from) implements Origin {}

  record ValueList(List<List<Node>> rows) implements Origin {}

  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** Only a {@code UNION} has more than two branches. */
  record Combination(SetOperator operator, boolean all, List<Select> branches) implements Origin {}

  /** A query of a {@code WITH} clause. Each use of it is this very object. */
  record CommonTable(List<String> columns, Select select) implements Origin {}

  /** A {@code UNION} whose step reads the rows that were last added, as a {@link WorkingTable}. */
  record Recursion(List<String> columns, boolean all, Select seed, Select step) implements Origin {}

  record WorkingTable() implements Origin {}

  record TableFunction(String name, List<Node> arguments, boolean ordinality) implements Origin {}

  /** It has either rows or a query. {@code DEFAULT VALUES} is one empty row. */
  record Insert(
      String table,
      String alias,
      List<String> columns,
      boolean overriding,
      List<List<Node>> rows,
      @Nullable Select query,
      @Nullable OnConflict onConflict,
      List<Item> returning)
      implements Command {}

  /** It has no assignments for {@code DO NOTHING}. */
  record OnConflict(
      List<String> columns,
      @Nullable String constraint,
      List<Assignment> assignments,
      @Nullable Node where) {}

  record Assignment(String column, Node value) {}

  /** An {@code UPDATE}, or with no assignments, a {@code DELETE}. */
  record Modify(
      String table,
      String alias,
      List<Assignment> assignments,
      @Nullable Node where,
      List<Item> returning)
      implements Command {}

  /** A command that changes the catalog. */
  sealed interface Ddl extends Command {}

  record CreateTable(String table, boolean ifNotExists, List<Element> elements) implements Ddl {}

  record AlterTable(String table, boolean ifExists, List<DropPart> drops, List<Element> additions)
      implements Ddl {}

  /** Drops a column or a constraint. */
  record DropPart(String name, boolean isColumn, boolean ifExists) {}

  /** Renames a column, or with none, the table. */
  record Rename(String table, boolean ifExists, @Nullable String column, String newName)
      implements Ddl {}

  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      String table,
      List<String> columns,
      boolean unique)
      implements Ddl {}

  record Drop(boolean indexes, List<String> names, boolean ifExists) implements Ddl {}

  record Truncate(List<String> tables, boolean restartIdentity) implements Ddl {}

  /** A part of a table's definition. */
  sealed interface Element {}

  /** A column, which has no default or sequence yet, with what is written beside it. */
  record NewColumn(
      Column column, @Nullable String defaultSql, boolean ifNotExists, List<Element> constraints)
      implements Element {}

  record NewKey(@Nullable String name, boolean primary, List<String> columns) implements Element {}

  record NewCheck(@Nullable String name, String sql) implements Element {}
}
