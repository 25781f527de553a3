package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.function.Library;
import tidemark.sql.grammar.SqlGrammar.BlockContext;
import tidemark.sql.grammar.SqlGrammar.CallContext;
import tidemark.sql.grammar.SqlGrammar.ExistsContext;
import tidemark.sql.grammar.SqlGrammar.FromItemContext;
import tidemark.sql.grammar.SqlGrammar.JoinContext;
import tidemark.sql.grammar.SqlGrammar.LimitContext;
import tidemark.sql.grammar.SqlGrammar.LockContext;
import tidemark.sql.grammar.SqlGrammar.OrderByContext;
import tidemark.sql.grammar.SqlGrammar.QualifiedNameContext;
import tidemark.sql.grammar.SqlGrammar.RelationContext;
import tidemark.sql.grammar.SqlGrammar.SelectContext;
import tidemark.sql.grammar.SqlGrammar.SelectItemContext;
import tidemark.sql.grammar.SqlGrammar.SelectItemsContext;
import tidemark.sql.grammar.SqlGrammar.SetOperatorContext;
import tidemark.sql.grammar.SqlGrammar.SortItemContext;
import tidemark.sql.grammar.SqlGrammar.WhereContext;
import tidemark.sql.syntax.Command.From;
import tidemark.sql.syntax.Command.Item;
import tidemark.sql.syntax.Command.Join;

/** Turns the grammar's tree for a query into a {@link Command.Select}. */
final class SelectBuilder {
  private final NodeBuilder nodes;
  private final CommonTables commonTables = new CommonTables();
  private @Nullable WindowBuilder windows;
  private boolean hasFrom;

  /** Whether it names a table, or makes a call that no session can run by itself. */
  private boolean needsRun;

  private boolean locks;
  private int depth;

  SelectBuilder(NodeBuilder nodes) {
    this.nodes = nodes;
  }

  /** The kind of a query made of all the selects built so far. */
  Statement.Kind kind(Command.Select outermost) {
    if (!needsRun && (!hasFrom || SettingQueries.callsIn(outermost) > 0)) {
      return Statement.Kind.TABLELESS_SELECT;
    }
    return locks ? Statement.Kind.SELECT_FOR_UPDATE : Statement.Kind.SELECT;
  }

  /**
   * Sequences are in the catalog, and setting one is a write. A function that gives rows may run as
   * long as a scan.
   */
  void noteCall(String function) {
    needsRun |=
        function.equals("setval")
            || function.equals("pg_get_serial_sequence")
            || Library.givesRows(function);
    locks |= function.equals("setval");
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
    List<Command.CommonTable> with =
        tree.with() == null ? List.of() : commonTables.define(tree.with(), this::select);
    locks |= !tree.lock().isEmpty();
    Command.Select select;
    if (tree.block().size() == 1 && tree.block(0).SELECT() != null) {
      select = plain(tree.block(0), tree, with, lockedFromOutside);
    } else if (lockedFromOutside || !tree.lock().isEmpty()) {
      throw Errors.unsupported(
          "FOR UPDATE of a set operation, of VALUES or of a query in parentheses");
    } else {
      select = completed(combined(tree), tree, with);
    }
    commonTables.forget(with);
    depth--;
    return select;
  }

  /** The query that takes all rows and columns of one relation. */
  static Command.Select allFrom(Command.Origin origin) {
    List<From> from = List.of(new From(origin, "", List.of(), Join.NONE, null, List.of()));
    List<Item> all = List.of(new Item(new Node.Star(null), null));
    return new Command.Select(
        List.of(), false, List.of(), all, from, null, List.of(), null, List.of(), null, null,
        false);
  }

  /** The rows of a query that is nothing but a {@code VALUES} list; else none. */
  List<List<Node>> bareValues(SelectContext tree) {
    return tree.getChildCount() == 1 ? rows(tree.block(0)) : List.of();
  }

  Node.Window over(CallContext call) {
    WindowBuilder own = windows;
    // A window's own expressions cannot name it.
    windows = null;
    Node.Window window = (own != null ? own : new WindowBuilder(nodes, List.of())).over(call);
    windows = own;
    return window;
  }

  List<Command.Sort> sorts(@Nullable OrderByContext tree) {
    List<SortItemContext> items = tree == null ? List.of() : tree.sortItem();
    Errors.checkListLength(items.size());
    return items.stream().map(this::sort).toList();
  }

  /** A {@code SELECT}, with the clauses around it unless it is a branch of a set operation. */
  private Command.Select plain(
      BlockContext block,
      @Nullable SelectContext whole,
      List<Command.CommonTable> with,
      boolean lockedFromOutside) {
    WindowBuilder enclosing = windows;
    WindowBuilder own = new WindowBuilder(nodes, block.namedWindow());
    windows = own;
    List<LockContext> locking = whole == null ? List.of() : whole.lock();
    List<From> from = new ArrayList<>();
    Set<String> named = new HashSet<>();
    locking.forEach(lock -> lock.name().forEach(name -> named.add(Trees.name(name))));
    boolean locksAll = lockedFromOutside || locking.stream().anyMatch(lock -> lock.OF() == null);
    Predicate<String> locked = alias -> locksAll || named.contains(alias);
    block.fromItem().forEach(item -> addFromItem(item, locked, from));
    if (lockedFromOutside || !locking.isEmpty()) {
      checkLocked(named, locked, from);
    }
    hasFrom |= !from.isEmpty();
    Command.Select select =
        new Command.Select(
            with,
            block.DISTINCT() != null && block.distinctOn == null,
            nodes.arguments(block.distinctOn),
            items(block, whole),
            from,
            where(block.where()),
            nodes.arguments(block.groupBy),
            nodes.optional(block.having),
            whole == null ? List.of() : sorts(whole.orderBy()),
            whole == null ? null : limit(whole),
            whole == null ? null : offset(whole),
            lockedFromOutside || !locking.isEmpty());
    Errors.checkListLength(Math.max(select.groupBy().size(), select.distinctOn().size()));
    own.requireAllUsed();

    windows = enclosing;
    return select;
  }

  /**
   * Whether it is like {@code SELECT e FROM (...) e}, with no clause that could name its output.
   */
  static boolean onlyNamesItsRow(Command.Select select) {
    return select.items().size() == 1
        && select.items().getFirst().node() instanceof Node.ColumnName
        && !select.distinct()
        && select.distinctOn().isEmpty()
        && select.groupBy().isEmpty()
        && select.orderBy().isEmpty();
  }

  /** A result cannot be without columns here, but the query of an {@code EXISTS} has no result. */
  private List<Item> items(BlockContext block, @Nullable SelectContext whole) {
    if (block.selectItems() != null) {
      return items(block.selectItems());
    }
    if (whole == null
        || block.DISTINCT() != null
        || !(whole.getParent().getParent() instanceof ExistsContext)) {
      throw Errors.unsupported("an empty select list");
    }
    return List.of();
  }

  /** {@code INTERSECT} binds more tightly than the other two. */
  private Command.Select combined(SelectContext tree) {
    List<Command.Select> terms = new ArrayList<>();
    List<SetOperatorContext> between = new ArrayList<>();
    List<SetOperatorContext> operators = tree.setOperator();
    List<BlockContext> blocks = tree.block();
    Errors.checkListLength(blocks.size());
    terms.add(branch(blocks.getFirst()));
    for (int i = 0; i < operators.size(); i++) {
      Command.Select next = branch(blocks.get(i + 1));
      if (operators.get(i).INTERSECT() != null) {
        terms.add(combine(terms.removeLast(), operators.get(i), next));
      } else {
        between.add(operators.get(i));
        terms.add(next);
      }
    }
    Command.Select whole = terms.getFirst();
    for (int i = 0; i < between.size(); i++) {
      whole = combine(whole, between.get(i), terms.get(i + 1));
    }
    return whole;
  }

  private static Command.Select combine(
      Command.Select left, SetOperatorContext tree, Command.Select right) {
    Command.SetOperator operator =
        Command.SetOperator.valueOf(Comparisons.upper(tree.getStart().getText()));
    boolean all = tree.ALL() != null;
    List<Command.Select> branches = new ArrayList<>(List.of(left));
    if (left.from().size() == 1
        && left.from().getFirst().origin() instanceof Command.Combination chain
        && operator == Command.SetOperator.UNION
        && chain.operator() == operator
        && chain.all() == all
        && left.equals(allFrom(chain))) {
      branches = new ArrayList<>(chain.branches());
    }
    branches.add(right);
    return allFrom(new Command.Combination(operator, all, branches));
  }

  private Command.Select branch(BlockContext block) {
    if (block.SELECT() != null) {
      return plain(block, null, List.of(), false);
    }
    if (block.VALUE_LIST() != null) {
      return allFrom(new Command.ValueList(rows(block)));
    }
    return select(block.select() != null ? block.select() : Trees.select(block.subselect()));
  }

  private List<List<Node>> rows(BlockContext block) {
    return block.valuesRow().stream().map(row -> nodes.expressions(row.expression())).toList();
  }

  /** As in PostgreSQL, the clauses around parentheses become those of the query within. */
  private Command.Select completed(
      Command.Select body, SelectContext tree, List<Command.CommonTable> with) {
    if (tree.getChildCount() == 1) {
      return body;
    }
    List<Command.Sort> order = sorts(tree.orderBy());
    if (!body.with().isEmpty()
        || (!order.isEmpty() && !body.orderBy().isEmpty())
        || (!tree.limit().isEmpty() && body.limit() != null)
        || (!tree.offset().isEmpty() && body.offset() != null)) {
      throw Errors.unsupported("a clause both inside and outside a query's parentheses");
    }

    return new Command.Select(
        with,
        body.distinct(),
        body.distinctOn(),
        body.items(),
        body.from(),
        body.where(),
        body.groupBy(),
        body.having(),
        order.isEmpty() ? body.orderBy() : order,
        tree.limit().isEmpty() ? body.limit() : limit(tree),
        tree.offset().isEmpty() ? body.offset() : offset(tree),
        body.locking());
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
    for (From relation : from) {
      if (relation.join() == Join.RIGHT || relation.origin() instanceof Command.NestedJoin) {
        throw Errors.unsupported("FOR UPDATE with a right join or a nested one");
      } else if (relation.origin() instanceof Command.TableFunction
          || relation.origin() instanceof Command.CommonTable) {
        if (named.contains(relation.alias())) {
          throw Errors.unsupported("FOR UPDATE of a function or of a WITH query");
        }
      } else if (relation.join() == Join.LEFT && locked.test(relation.alias())) {
        throw Errors.unsupported("FOR UPDATE of the nullable side of an outer join");
      }
    }
    for (String name : named) {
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

  private @Nullable Node offset(SelectContext tree) {
    return tree.offset().isEmpty() ? null : nodes.expression(tree.offset(0).expression());
  }

  private @Nullable Node limit(SelectContext select) {
    if (select.limit().isEmpty()) {
      return null;
    }
    LimitContext tree = select.limit(0);
    if (tree.FETCH() == null) {
      return tree.ALL() != null ? new Node.Literal(null) : nodes.expression(tree.expression());
    }
    return tree.value() == null ? new Node.Literal(1L) : nodes.value(tree.value());
  }

  private void addFromItem(FromItemContext item, Predicate<String> locked, List<From> from) {
    RelationContext first = item.relation();
    if (first.name() == null
        && first.LATERAL() == null
        && withinParentheses(first).fromItem() != null) {
      addFromItem(withinParentheses(first).fromItem(), locked, from);
    } else {
      from.add(relation(first, locked, Join.NONE, null, List.of()));
    }
    for (JoinContext join : item.join()) {
      Join kind = join.LEFT() != null ? Join.LEFT : join.RIGHT() != null ? Join.RIGHT : Join.INNER;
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

    if (inner.name() != null || inner.qualifiedName() != null || inner.LATERAL() != null) {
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
    boolean lateral = written.LATERAL() != null;
    boolean isCall = tree.qualifiedName() != null && tree.OPEN() != null;
    if (lateral && tree.select() == null && !isCall) {
      throw Errors.syntax("LATERAL must be followed by a subquery or a function");
    }
    Command.Origin common =
        tree.qualifiedName() != null && !isCall && tree.qualifiedName().label().isEmpty()
            ? commonTables.find(Trees.name(tree.qualifiedName()))
            : null;
    if (common != null) {
      origin = common;
      alias = Objects.requireNonNullElse(alias, Trees.name(tree.qualifiedName()));
    } else if (tree.fromItem() != null) {
      if (alias != null) {
        throw Errors.unsupported("an alias for a join");
      }
      List<From> nested = new ArrayList<>();
      addFromItem(tree.fromItem(), locked, nested);
      origin = new Command.NestedJoin(nested);
      alias = "";
    } else if (tree.select() != null) {
      if (alias == null) {
        throw Errors.unsupported("a subquery in FROM without an alias");
      }
      origin = new Command.DerivedTable(select(tree.select(), locked.test(alias)), lateral);
    } else if (isCall) {
      String function = Trees.builtInName(tree.qualifiedName());
      List<Node> arguments = nodes.arguments(tree.expressions());
      if (function.equals("unnest")
          && arguments.size() > 1
          && Trees.parts(tree.qualifiedName()).size() > 1) {
        throw Errors.unsupported("pg_catalog.unnest of several arrays");
      }
      origin = new Command.TableFunction(function, arguments, tree.ORDINALITY() != null);
      alias = Objects.requireNonNullElse(alias, function);
    } else {
      Command.NamedTable table = Trees.namedTable(Trees.parts(tree.qualifiedName()));
      needsRun = true;
      origin = table;
      alias = Objects.requireNonNullElse(alias, table.name());
    }
    return new From(origin, alias, Trees.names(written.names()), join, on, using);
  }
}
