package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Column.Generation;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.grammar.SqlGrammar.AlterTableContext;
import tidemark.sql.grammar.SqlGrammar.AlterationContext;
import tidemark.sql.grammar.SqlGrammar.AssignmentsContext;
import tidemark.sql.grammar.SqlGrammar.ColumnConstraintContext;
import tidemark.sql.grammar.SqlGrammar.ColumnDefinitionContext;
import tidemark.sql.grammar.SqlGrammar.CreateIndexContext;
import tidemark.sql.grammar.SqlGrammar.CreateTableContext;
import tidemark.sql.grammar.SqlGrammar.DeleteContext;
import tidemark.sql.grammar.SqlGrammar.DropContext;
import tidemark.sql.grammar.SqlGrammar.InsertContext;
import tidemark.sql.grammar.SqlGrammar.NameContext;
import tidemark.sql.grammar.SqlGrammar.OnConflictContext;
import tidemark.sql.grammar.SqlGrammar.QualifiedNameContext;
import tidemark.sql.grammar.SqlGrammar.RenamingContext;
import tidemark.sql.grammar.SqlGrammar.ReturningContext;
import tidemark.sql.grammar.SqlGrammar.SelectContext;
import tidemark.sql.grammar.SqlGrammar.SortItemContext;
import tidemark.sql.grammar.SqlGrammar.TableConstraintContext;
import tidemark.sql.grammar.SqlGrammar.TableElementContext;
import tidemark.sql.grammar.SqlGrammar.TruncateContext;
import tidemark.sql.grammar.SqlGrammar.TypeContext;
import tidemark.sql.grammar.SqlGrammar.UpdateContext;
import tidemark.sql.grammar.SqlGrammar.WhereContext;
import tidemark.sql.syntax.Command.Assignment;
import tidemark.sql.syntax.Command.Element;

/** Turns the grammar's tree for a statement that is planned into a {@link Command}. */
final class CommandBuilder {
  private final String sql;
  private final NodeBuilder nodes = new NodeBuilder(false);
  private final SelectBuilder selects = nodes.selects();

  CommandBuilder(String sql) {
    this.sql = sql;
  }

  Command build(ParserRuleContext command) {
    return switch (command) {
      case SelectContext tree -> selects.select(tree);
      case InsertContext tree -> insert(tree);
      case UpdateContext tree ->
          modify(
              tree.qualifiedName(),
              tree.name(),
              tree.assignments(),
              tree.where(),
              tree.returning());
      case DeleteContext tree ->
          modify(tree.qualifiedName(), tree.name(), null, tree.where(), tree.returning());
      case CreateTableContext tree -> createTable(tree);
      case CreateIndexContext tree -> createIndex(tree);
      case AlterTableContext tree -> alterTable(tree);
      case DropContext tree ->
          new Command.Drop(
              tree.INDEX() != null, tableNames(tree.qualifiedName()), tree.ifExists() != null);
      case TruncateContext tree ->
          new Command.Truncate(tableNames(tree.qualifiedName()), tree.RESTART() != null);
      default -> throw new IllegalArgumentException("not a command: " + command.getClass());
    };
  }

  /** What a session needs to know of a command that this builder has built. */
  Statement.Plannable describe(Command command, Shape shape) {
    String tag =
        switch (command) {
          case Command.Select _ -> "SELECT";
          case Command.Insert _ -> "INSERT 0";
          case Command.Modify modify -> modify.assignments().isEmpty() ? "DELETE" : "UPDATE";
          case Command.CreateTable _ -> "CREATE TABLE";
          case Command.CreateIndex _ -> "CREATE INDEX";
          case Command.AlterTable _, Command.Rename _ -> "ALTER TABLE";
          case Command.Drop drop -> drop.indexes() ? "DROP INDEX" : "DROP TABLE";
          case Command.Truncate _ -> "TRUNCATE TABLE";
        };
    Statement.Kind kind =
        switch (command) {
          case Command.Select select -> selects.kind(select);
          case Command.Insert _, Command.Modify _ -> Statement.Kind.MUTATION;
          case Command.Ddl _ -> Statement.Kind.DEFINITION;
        };
    return new Statement.Plannable(shape, kind, tag);
  }

  private Command insert(InsertContext tree) {
    SelectContext query = tree.subselect() != null ? Trees.select(tree.subselect()) : tree.select();
    List<List<Node>> rows = query == null ? List.of(List.of()) : selects.bareValues(query);
    if (tree.DEFAULT() != null && tree.names() != null) {
      throw Errors.syntaxNear("syntax error", tree.DEFAULT().getText());
    }
    String table = Trees.tableName(tree.qualifiedName());
    return new Command.Insert(
        table,
        Objects.requireNonNullElse(Trees.optionalName(tree.name()), table),
        Trees.names(tree.names()),
        tree.OVERRIDING() != null,
        rows,
        query == null || !rows.isEmpty() ? null : selects.select(query),
        tree.onConflict() == null ? null : onConflict(tree.onConflict()),
        returning(tree.returning()));
  }

  private Command.OnConflict onConflict(OnConflictContext tree) {
    if (tree.UPDATE() != null && tree.names() == null && tree.name() == null) {
      throw Errors.syntax(
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    return new Command.OnConflict(
        Trees.names(tree.names()),
        Trees.optionalName(tree.name()),
        assignments(tree.assignments()),
        selects.where(tree.where()));
  }

  private Command modify(
      QualifiedNameContext target,
      @Nullable NameContext alias,
      @Nullable AssignmentsContext assignments,
      @Nullable WhereContext where,
      @Nullable ReturningContext returning) {
    String table = Trees.tableName(target);
    return new Command.Modify(
        table,
        Objects.requireNonNullElse(Trees.optionalName(alias), table),
        assignments(assignments),
        selects.where(where),
        returning(returning));
  }

  private List<Assignment> assignments(@Nullable AssignmentsContext tree) {
    if (tree == null) {
      return List.of();
    }
    return tree.assignment().stream()
        .map(each -> new Assignment(Trees.name(each.name()), nodes.expression(each.expression())))
        .toList();
  }

  private List<Command.Item> returning(@Nullable ReturningContext tree) {
    return tree == null ? List.of() : selects.items(tree.selectItems());
  }

  private Command createTable(CreateTableContext tree) {
    List<Element> elements = new ArrayList<>();
    for (TableElementContext element : tree.tableElement()) {
      elements.add(
          element.tableConstraint() != null
              ? constraint(element.tableConstraint())
              : column(element.columnDefinition(), false));
    }
    return new Command.CreateTable(
        Trees.tableName(tree.qualifiedName()), tree.ifNotExists() != null, elements);
  }

  private Command alterTable(AlterTableContext tree) {
    RenamingContext renaming = tree.renaming();
    if (renaming != null) {
      return new Command.Rename(
          Trees.tableName(tree.qualifiedName()),
          tree.ifExists() != null,
          Trees.optionalName(renaming.column),
          Trees.name(renaming.newName));
    }
    List<Command.DropPart> drops = new ArrayList<>();
    List<Element> additions = new ArrayList<>();
    for (AlterationContext each : tree.alteration()) {
      if (each.DROP() != null) {
        drops.add(
            new Command.DropPart(
                Trees.name(each.name()), each.CONSTRAINT() == null, each.ifExists() != null));
      } else if (each.tableConstraint() != null) {
        additions.add(constraint(each.tableConstraint()));
      } else {
        additions.add(column(each.columnDefinition(), each.ifNotExists() != null));
      }
    }
    return new Command.AlterTable(
        Trees.tableName(tree.qualifiedName()), tree.ifExists() != null, drops, additions);
  }

  /** An index is read in either direction, so a column's declared direction changes nothing. */
  private Command createIndex(CreateIndexContext tree) {
    if (tree.method != null && !Trees.name(tree.method).equals("btree")) {
      throw Errors.unsupported("index method " + Trees.name(tree.method));
    }
    List<String> columns = new ArrayList<>();
    for (SortItemContext item : tree.sortItem()) {
      if (!(nodes.expression(item.expression()) instanceof Node.ColumnName column)
          || column.relation() != null) {
        throw Errors.unsupported("an index on an expression");
      }
      columns.add(column.column());
    }
    return new Command.CreateIndex(
        Trees.optionalName(tree.index),
        tree.ifNotExists() != null,
        Trees.tableName(tree.qualifiedName()),
        columns,
        tree.UNIQUE() != null);
  }

  private Element constraint(TableConstraintContext tree) {
    String name = Trees.optionalName(tree.name());
    return tree.CHECK() != null
        ? new Command.NewCheck(name, Trees.source(tree.expression(), sql))
        : new Command.NewKey(name, tree.PRIMARY() != null, Trees.names(tree.names()));
  }

  private Element column(ColumnDefinitionContext tree, boolean ifNotExists) {
    String name = Trees.name(tree.name());
    SqlType serial = serialType(tree.type());
    Generation generation = serial == null ? Generation.NONE : Generation.SERIAL;
    String defaultSql = null;
    boolean notNull = serial != null;
    boolean nullable = false;
    boolean primary = false;
    List<Element> constraints = new ArrayList<>();
    for (ColumnConstraintContext each : tree.columnConstraint()) {
      String constraint = Trees.optionalName(each.name());
      if (each.NULL() != null) {
        notNull |= each.NOT() != null;
        nullable |= each.NOT() == null;
      } else if (each.CHECK() != null) {
        constraints.add(new Command.NewCheck(constraint, Trees.source(each.expression(), sql)));
      } else if (each.PRIMARY() != null || each.UNIQUE() != null) {
        primary |= each.PRIMARY() != null;
        constraints.add(new Command.NewKey(constraint, each.PRIMARY() != null, List.of(name)));
      } else if (defaultSql != null || generation != Generation.NONE) {
        throw Errors.syntax("multiple default values specified for column \"" + name + "\"");
      } else if (each.GENERATED() != null) {
        generation = each.ALWAYS() != null ? Generation.ALWAYS : Generation.BY_DEFAULT;
        notNull = true;
      } else {
        defaultSql = Trees.source(each.value(), sql);
      }
    }
    if ((notNull || primary) && nullable) {
      throw Errors.syntax("conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
    }
    DeclaredType type = serial != null ? DeclaredType.of(serial) : Trees.type(tree.type());
    Column column = new Column(name, type, notNull, null, generation, 0, null);
    return new Command.NewColumn(column, defaultSql, ifNotExists, constraints);
  }

  private static @Nullable SqlType serialType(TypeContext type) {
    return switch (type.getChildCount() == 1 ? Trees.typeName(type.typeName()) : "") {
      case "smallserial", "serial2" -> SqlType.SMALLINT;
      case "serial", "serial4" -> SqlType.INTEGER;
      case "bigserial", "serial8" -> SqlType.BIGINT;
      default -> null;
    };
  }

  private static List<String> tableNames(List<QualifiedNameContext> trees) {
    return trees.stream().map(Trees::tableName).toList();
  }
}
