package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.grammar.SqlGrammar;
import tidemark.sql.grammar.SqlGrammar.FromItemContext;
import tidemark.sql.grammar.SqlGrammar.JoinContext;
import tidemark.sql.grammar.SqlGrammar.LimitContext;
import tidemark.sql.grammar.SqlGrammar.QualifiedNameContext;
import tidemark.sql.grammar.SqlGrammar.RelationContext;
import tidemark.sql.grammar.SqlGrammar.SelectContext;
import tidemark.sql.grammar.SqlGrammar.SelectItemContext;
import tidemark.sql.grammar.SqlGrammar.SelectItemsContext;
import tidemark.sql.grammar.SqlGrammar.SortItemContext;
import tidemark.sql.grammar.SqlGrammar.WhereContext;
import tidemark.sql.syntax.Command.From;
import tidemark.sql.syntax.Command.Item;
import tidemark.sql.syntax.Command.Join;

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
    return select(tree, false);
  }

  /** A subquery in {@code FROM} is locked by the locking clause of the query around it. */
  private Command.Select select(SelectContext tree, boolean lockedFromOutside) {
    if (tree.limit().size() > 1 || tree.offset().size() > 1) {
      throw Errors.syntax("multiple LIMIT or OFFSET clauses not allowed");
    }
    if (++depth > Limits.SUBQUERY_DEPTH) {
      throw Errors.tooDeep();
    }
    Errors.checkListLength(Math.max(tree.groupBy.size(), tree.sortItem().size()));
    List<From> from = new ArrayList<>();
    Set<String> named = new HashSet<>();
    tree.lock().forEach(lock -> lock.name().forEach(name -> named.add(Trees.name(name))));
    boolean locksAll =
        lockedFromOutside || tree.lock().stream().anyMatch(lock -> lock.OF() == null);
    Predicate<String> locked = alias -> locksAll || named.contains(alias);
    tree.fromItem().forEach(item -> addFromItem(item, locked, from));
    checkLocked(named, locked, from);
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
            lockedFromOutside || !tree.lock().isEmpty());
    depth--;
    return select;
  }

  List<Item> items(SelectItemsContext tree) {
    List<Item> items = new ArrayList<>();
    for (SelectItemContext item : tree.selectItem()) {
      if (item.STAR() != null) {
        QualifiedNameContext relation = item.qualifiedName();
        items.add(
            new Item(
                new Node.Star(
                    relation == null ? null : Trees.namedTable(Trees.parts(relation)).name()),
                null));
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

  /**
   * All that a transaction reads is checked at its commit, so this only refuses as PostgreSQL does.
   */
  private static void checkLocked(Set<String> named, Predicate<String> locked, List<From> from) {
    for (String name : named) {
      if (from.stream().noneMatch(relation -> relation.alias().equals(name))) {
        throw Errors.of(
            "42P01", "relation \"%s\" in FOR UPDATE clause not found in FROM clause", name);
      }
    }
    for (From relation : from) {
      if (relation.origin() instanceof Command.GenerateSeries) {
        if (named.contains(relation.alias())) {
          throw Errors.unsupported("FOR UPDATE of a function");
        }
      } else if (relation.join() == Join.LEFT && locked.test(relation.alias())) {
        throw Errors.unsupported("FOR UPDATE of the nullable side of an outer join");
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

  private void addFromItem(FromItemContext item, Predicate<String> locked, List<From> from) {
    RelationContext first = item.relation();
    if (first.name() == null && withinParentheses(first).fromItem() != null) {
      addFromItem(withinParentheses(first).fromItem(), locked, from);
    } else {
      from.add(relation(first, locked, Join.NONE, null, List.of()));
    }
    for (JoinContext join : item.join()) {
      Join kind = join.LEFT() != null ? Join.LEFT : Join.INNER;
      Node on = nodes.optional(join.expression());
      from.add(relation(join.relation(), locked, kind, on, Trees.names(join.names())));
    }
  }

  /** Passes over spare parentheses, which only a join or a subquery may have. */
  private static RelationContext withinParentheses(RelationContext tree) {
    if (tree.fromItem() == null || !tree.fromItem().join().isEmpty()) {
      return tree;
    }
    RelationContext inner = tree.fromItem().relation();
    if (inner.getStart().getType() == SqlGrammar.VALUES) {
      throw Errors.unsupported("VALUES as a table");
    }
    if (inner.name() != null || inner.qualifiedName() != null) {
      throw Errors.syntaxNear("syntax error", ")");
    }
    return withinParentheses(inner);
  }

  private From relation(
      RelationContext written,
      Predicate<String> locked,
      Join join,
      @Nullable Node on,
      List<String> using) {
    Command.Origin origin;
    String alias = Trees.optionalName(written.name());
    RelationContext tree = withinParentheses(written);
    if (tree.fromItem() != null) {
      throw Errors.unsupported(
          alias != null ? "an alias for a join" : "a join nested on the right of another");
    } else if (tree.select() != null) {
      if (alias == null) {
        throw Errors.unsupported("a subquery in FROM without an alias");
      }
      origin = new Command.DerivedTable(select(tree.select(), locked.test(alias)));
    } else if (tree.expressions() != null) {
      String function = Trees.builtInName(tree.qualifiedName());
      if (!function.equals("generate_series")) {
        throw Errors.unsupported("function " + function + " in FROM");
      }
      origin = new Command.GenerateSeries(nodes.expressions(tree.expressions().expression()));
      alias = Objects.requireNonNullElse(alias, function);
    } else {
      Command.NamedTable table = Trees.namedTable(Trees.parts(tree.qualifiedName()));
      origin = table;
      alias = Objects.requireNonNullElse(alias, table.name());
    }
    return new From(origin, alias, Trees.names(written.names()), join, on, using);
  }
}
