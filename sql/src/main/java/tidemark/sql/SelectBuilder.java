package tidemark.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Command.From;
import tidemark.sql.Command.Item;
import tidemark.sql.Command.Join;
import tidemark.sql.grammar.SqlGrammar.FromItemContext;
import tidemark.sql.grammar.SqlGrammar.JoinContext;
import tidemark.sql.grammar.SqlGrammar.LimitContext;
import tidemark.sql.grammar.SqlGrammar.LockContext;
import tidemark.sql.grammar.SqlGrammar.QualifiedNameContext;
import tidemark.sql.grammar.SqlGrammar.RelationContext;
import tidemark.sql.grammar.SqlGrammar.SelectContext;
import tidemark.sql.grammar.SqlGrammar.SelectItemContext;
import tidemark.sql.grammar.SqlGrammar.SelectItemsContext;
import tidemark.sql.grammar.SqlGrammar.SortItemContext;
import tidemark.sql.grammar.SqlGrammar.WhereContext;

/** Turns the grammar's tree for a query into a {@link Command.Select}. */
final class SelectBuilder {
  private final NodeBuilder nodes;
  private boolean hasFrom;
  private boolean locks;
  private int depth;

  SelectBuilder(NodeBuilder nodes) {
    this.nodes = nodes;
  }

  /** The kind of a query made of all the selects built so far. */
  Statement.Kind kind() {
    if (!hasFrom) {
      return Statement.Kind.TABLELESS_SELECT;
    }
    return locks ? Statement.Kind.SELECT_FOR_UPDATE : Statement.Kind.SELECT;
  }

  Command.Select select(SelectContext tree) {
    if (tree.limit().size() > 1 || tree.offset().size() > 1) {
      throw Errors.syntax("multiple LIMIT or OFFSET clauses not allowed");
    }
    if (++depth > Limits.SUBQUERY_DEPTH) {
      throw Errors.tooDeep();
    }
    Errors.checkListLength(Math.max(tree.groupBy.size(), tree.sortItem().size()));
    List<From> from = new ArrayList<>();
    tree.fromItem().forEach(item -> addFromItem(item, from));
    tree.lock().forEach(lock -> checkLocked(lock, from));
    hasFrom |= !from.isEmpty();
    locks |= !tree.lock().isEmpty();
    Command.Select select =
        new Command.Select(
            tree.DISTINCT() != null,
            items(tree.selectItems()),
            from,
            where(tree.where()),
            nodes.expressions(tree.groupBy),
            nodes.optional(tree.having),
            tree.sortItem().stream().map(this::sort).toList(),
            tree.limit().isEmpty() ? null : limit(tree.limit(0)),
            tree.offset().isEmpty() ? null : nodes.expression(tree.offset(0).expression()),
            !tree.lock().isEmpty());
    depth--;
    return select;
  }

  List<Item> items(SelectItemsContext tree) {
    List<Item> items = new ArrayList<>();
    for (SelectItemContext item : tree.selectItem()) {
      if (item.STAR() != null) {
        QualifiedNameContext relation = item.qualifiedName();
        items.add(
            new Item(new Node.Star(relation == null ? null : Trees.tableName(relation)), null));
      } else {
        String alias = Trees.optionalName(item.AS() != null ? item.label() : item.name());
        items.add(new Item(nodes.expression(item.expression()), alias));
      }
    }
    return items;
  }

  @Nullable Node where(@Nullable WhereContext tree) {
    return tree == null ? null : nodes.expression(tree.expression());
  }

  /** All that a transaction reads is checked at its commit, so {@code OF} can only be misspelt. */
  private static void checkLocked(LockContext lock, List<From> from) {
    for (String name : lock.name().stream().map(Trees::name).toList()) {
      if (from.stream().noneMatch(relation -> relation.alias().equals(name))) {
        throw Errors.of(
            "42P01", "relation \"%s\" in FOR UPDATE clause not found in FROM clause", name);
      }
    }
  }

  private Command.Sort sort(SortItemContext tree) {
    boolean descending = tree.DESC() != null;
    boolean nullsFirst = tree.NULLS() != null ? tree.FIRST() != null : descending;
    return new Command.Sort(nodes.expression(tree.expression()), descending, nullsFirst);
  }

  private @Nullable Node limit(LimitContext tree) {
    if (tree.FETCH() == null) {
      return nodes.optional(tree.expression());
    }
    return tree.value() == null ? new Node.Literal(1L) : nodes.value(tree.value());
  }

  private void addFromItem(FromItemContext item, List<From> from) {
    if (item.relation().fromItem() != null) {
      addFromItem(item.relation().fromItem(), from);
    } else {
      from.add(relation(item.relation(), Join.NONE, null, List.of()));
    }
    for (JoinContext join : item.join()) {
      Join kind = join.LEFT() != null ? Join.LEFT : Join.INNER;
      Node on = nodes.optional(join.expression());
      from.add(relation(join.relation(), kind, on, Trees.names(join.names())));
    }
  }

  private From relation(RelationContext tree, Join join, @Nullable Node on, List<String> using) {
    Command.Origin origin;
    String alias = Trees.optionalName(tree.name());
    if (tree.fromItem() != null) {
      throw Errors.unsupported("a join nested on the right of another");
    } else if (tree.select() != null) {
      origin = new Command.DerivedTable(select(tree.select()));
      if (alias == null) {
        throw Errors.syntax("subquery in FROM must have an alias");
      }
    } else if (tree.expressions() != null) {
      String function = Trees.builtInName(tree.qualifiedName());
      if (!function.equals("generate_series")) {
        throw Errors.unsupported("function " + function + " in FROM");
      }
      origin = new Command.GenerateSeries(nodes.expressions(tree.expressions().expression()));
      alias = Objects.requireNonNullElse(alias, function);
    } else {
      String table = Trees.tableName(tree.qualifiedName());
      origin = new Command.NamedTable(table);
      alias = Objects.requireNonNullElse(alias, table);
    }
    return new From(origin, alias, Trees.names(tree.names()), join, on, using);
  }
}
