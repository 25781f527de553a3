package tidemark.sql.syntax;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Names;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Table;

/** A parsed statement, in as much detail as a session needs. Names are folded as SQL folds them. */
public sealed interface Statement {
  /** Nothing but space and comments. */
  record Empty() implements Statement {}

  /**
   * A statement that {@code Plans} plans.
   *
   * @param tag its command tag, without the row count: {@code INSERT 0}, {@code CREATE TABLE}
   */
  record Plannable(Shape shape, Kind kind, String tag) implements Statement {}

  /** What a {@link Plannable} does, as far as its text shows. */
  enum Kind {
    /** A {@code SELECT} that names no table, so that any catalog plans it alike. */
    TABLELESS_SELECT,
    SELECT,
    SELECT_FOR_UPDATE,
    MUTATION,
    DEFINITION
  }

  /** An isolation level. */
  enum Isolation {
    READ_UNCOMMITTED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE
  }

  /** A transaction's characteristics. Null stands for one that is not given. */
  record Modes(@Nullable Isolation isolation, @Nullable Boolean readOnly) {}

  /** {@code BEGIN} or {@code START TRANSACTION}, which is then the tag. */
  record Begin(Modes modes, String tag) implements Statement {}

  /** {@code COMMIT} or {@code END}. */
  record Commit() implements Statement {}

  /** {@code ROLLBACK} or {@code ABORT}. */
  record Rollback() implements Statement {}

  /** {@code SET TRANSACTION}, or with {@code forSession}, {@code SET SESSION CHARACTERISTICS}. */
  record SetTransaction(Modes modes, boolean forSession) implements Statement {}

  /**
   * {@code SET}. {@code SET TIME ZONE} has the name {@code timezone}.
   *
   * @param name in lower case
   * @param value null for {@code DEFAULT}; the items of a list are joined by a comma and a space
   */
  record SetParameter(String name, @Nullable String value, boolean local) implements Statement {}

  /** {@code SHOW}, with a name in lower case, or null for {@code ALL}. */
  record Show(@Nullable String name) implements Statement {}

  /** {@code RESET}, with a name in lower case, or null for {@code ALL}. */
  record Reset(@Nullable String name) implements Statement {}

  /** {@code DISCARD} of {@code ALL}, {@code PLANS}, {@code SEQUENCES} or {@code TEMP}. */
  record Discard(String what) implements Statement {}

  /** {@code DEALLOCATE}, with null for {@code ALL}. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** {@code EXPLAIN}. Its parameters are those of the statement. */
  record Explain(Plannable statement) implements Statement {}

  /** The format of a {@code COPY}, checked and with its defaults filled in. */
  record CopyOptions(
      boolean csv, boolean header, char delimiter, String nullText, char quote, char escape) {}

  /** {@code COPY ... TO STDOUT}, of a table or of a query. */
  record CopyOut(Plannable query, CopyOptions options) implements Statement {}

  /**
   * {@code COPY ... FROM STDIN}.
   *
   * @param columns empty for all
   */
  record CopyIn(String table, List<String> columns, CopyOptions options) implements Statement {
    /** The columns that each line gives. */
    public List<String> columnsIn(Catalog catalog) {
      Table target = catalog.requireTable(table);
      return columns.isEmpty()
          ? target.visiblePositions().mapToObj(target.columns()::get).map(Column::name).toList()
          : columns;
    }

    /** The {@code INSERT} of one line, whose plan has the type of each field. */
    public Shape insert(Catalog catalog) {
      List<String> names = columnsIn(catalog);
      String parameters =
          IntStream.rangeClosed(1, names.size())
              .mapToObj(number -> "$" + number)
              .collect(Collectors.joining(", "));
      return new Shape(
          "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)"
              .formatted(Names.quote(table), Names.quoteAll(names), parameters),
          List.of());
    }
  }
}
