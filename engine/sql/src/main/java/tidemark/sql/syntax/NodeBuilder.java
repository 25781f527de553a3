package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.grammar.SqlGrammar;
import tidemark.sql.grammar.SqlGrammar.ArrayContext;
import tidemark.sql.grammar.SqlGrammar.ArraySubqueryContext;
import tidemark.sql.grammar.SqlGrammar.CallContext;
import tidemark.sql.grammar.SqlGrammar.CaseExpressionContext;
import tidemark.sql.grammar.SqlGrammar.CastContext;
import tidemark.sql.grammar.SqlGrammar.ColumnContext;
import tidemark.sql.grammar.SqlGrammar.ComparisonContext;
import tidemark.sql.grammar.SqlGrammar.ConjunctionContext;
import tidemark.sql.grammar.SqlGrammar.DefaultValueContext;
import tidemark.sql.grammar.SqlGrammar.ExistsContext;
import tidemark.sql.grammar.SqlGrammar.ExpressionContext;
import tidemark.sql.grammar.SqlGrammar.ExpressionsContext;
import tidemark.sql.grammar.SqlGrammar.ExtractContext;
import tidemark.sql.grammar.SqlGrammar.IntervalContext;
import tidemark.sql.grammar.SqlGrammar.LiteralContext;
import tidemark.sql.grammar.SqlGrammar.MembershipContext;
import tidemark.sql.grammar.SqlGrammar.NamedArgumentContext;
import tidemark.sql.grammar.SqlGrammar.NamedCallContext;
import tidemark.sql.grammar.SqlGrammar.NegationContext;
import tidemark.sql.grammar.SqlGrammar.NiladicContext;
import tidemark.sql.grammar.SqlGrammar.ParameterContext;
import tidemark.sql.grammar.SqlGrammar.ParenthesizedContext;
import tidemark.sql.grammar.SqlGrammar.PositionContext;
import tidemark.sql.grammar.SqlGrammar.PrimaryContext;
import tidemark.sql.grammar.SqlGrammar.SelectContext;
import tidemark.sql.grammar.SqlGrammar.SideCallContext;
import tidemark.sql.grammar.SqlGrammar.SubqueryContext;
import tidemark.sql.grammar.SqlGrammar.SubstringContext;
import tidemark.sql.grammar.SqlGrammar.TestContext;
import tidemark.sql.grammar.SqlGrammar.TrimContext;
import tidemark.sql.grammar.SqlGrammar.TypedLiteralContext;
import tidemark.sql.grammar.SqlGrammar.ValueContext;
import tidemark.sql.grammar.SqlGrammar.WholeRowContext;
import tidemark.sql.syntax.Node.Subquery.Use;

/** Turns the grammar's tree for an expression into a {@link Node}. */
final class NodeBuilder {
  private static final List<String> INTERVAL_PARTS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

  private final SelectBuilder selects = new SelectBuilder(this);
  private final boolean stored;
  private int depth;

  /** An expression that is stored in the catalog keeps the reading that release 0.1.0 gave it. */
  NodeBuilder(boolean stored) {
    this.stored = stored;
  }

  SelectBuilder selects() {
    return selects;
  }

  @Nullable Node optional(@Nullable ExpressionContext tree) {
    return tree == null ? null : expression(tree);
  }

  List<Node> expressions(List<ExpressionContext> trees) {
    return map(trees, this::expression);
  }

  Node expression(ExpressionContext tree) {
    return junction(false, map(tree.conjunction(), this::conjunction));
  }

  Node value(ValueContext tree) {
    descend(1);
    Node node = operation(tree);
    depth--;
    return node;
  }

  private Node conjunction(ConjunctionContext tree) {
    return junction(true, map(tree.negation(), this::negation));
  }

  private Node negation(NegationContext tree) {
    List<TestContext> tests = tree.test();
    int levels = tree.NOT() != null ? 1 : tests.size();
    descend(levels);
    Node node =
        tree.NOT() != null
            ? new Node.Not(negation(tree.negation()))
            : comparison(tree.comparison());
    for (TestContext test : tests) {
      node = negatedIf(test.NOT() != null || test.NOTNULL() != null, test(node, test));
    }
    depth -= levels;
    return node;
  }

  private Node test(Node operand, TestContext test) {
    if (test.DISTINCT() != null) {
      return new Node.IsDistinct(operand, comparison(test.comparison()));
    }
    return switch (test.getStop().getType()) {
      case SqlGrammar.TRUE -> new Node.IsTruth(operand, true);
      case SqlGrammar.FALSE -> new Node.IsTruth(operand, false);
      case SqlGrammar.UNKNOWN -> new Node.IsTruth(operand, null);
      default -> new Node.IsNull(operand);
    };
  }

  private Node comparison(ComparisonContext tree) {
    if (tree.operator == null) {
      return membership(tree.left);
    }
    Comparison comparison = Comparison.of(tree.operator.getText());
    if (tree.right != null) {
      List<Node> left = row(tree.left);
      return left == null
          ? new Node.Compare(comparison, membership(tree.left), membership(tree.right))
          : compareRows(comparison, left, row(tree.right));
    }
    Node right =
        tree.select() != null
            ? subquery(tree.select(), Use.ROWS)
            : asSet(expression(tree.expression()));
    return new Node.Quantified(comparison, tree.ALL() != null, membership(tree.left), right);
  }

  /**
   * After {@code IN}, {@code ANY} or {@code ALL}, a subquery is a set in any number of parentheses.
   */
  private static Node asSet(Node node) {
    return node instanceof Node.Subquery(Command.Select select, Use use) && use == Use.SCALAR
        ? new Node.Subquery(select, Use.ROWS)
        : node;
  }

  /** The fields of {@code (a, b)}, or null if the tree is something else. */
  private @Nullable List<Node> row(MembershipContext tree) {
    return tree.getChildCount() == 1 ? row(tree.value(0)) : null;
  }

  private @Nullable List<Node> row(@Nullable ValueContext tree) {
    return tree != null
            && tree.getChildCount() == 1
            && tree.primary() instanceof ParenthesizedContext inner
            && isRow(inner)
            && inner.label() == null
        ? arguments(inner.expressions())
        : null;
  }

  private static boolean isRow(ParenthesizedContext tree) {
    return tree.ROW_CALL() != null || !tree.expressions().COMMA().isEmpty();
  }

  /** A list of rows is spelled out, with a list for each field that an index can use. */
  private Node rowIn(List<Node> fields, MembershipContext tree) {
    if (tree.select() != null) {
      return new Node.RowIn(fields, selects.select(tree.select()));
    }
    List<List<Node>> rows = new ArrayList<>();
    List<Node> matches = new ArrayList<>();
    for (ExpressionContext item : tree.expressions().expression()) {
      List<Node> row = row(Trees.loneValue(item));
      matches.add(compareRows(Comparison.EQUAL, fields, row));
      rows.add(Objects.requireNonNull(row));
    }
    List<Node> conditions = new ArrayList<>(List.of(junction(false, matches)));
    for (int i = 0; i < fields.size(); i++) {
      int field = i;
      if (fields.get(i) instanceof Node.ColumnName) {
        conditions.add(new Node.InList(fields.get(i), map(rows, row -> row.get(field))));
      }
    }
    return junction(true, conditions);
  }

  /** Spells out a comparison of rows, with a bound on the first field that an index can use. */
  private static Node compareRows(
      Comparison comparison, List<Node> left, @Nullable List<Node> right) {
    if (right == null) {
      throw Errors.unsupported("comparing a row with anything but a row");
    }
    if (left.size() != right.size()) {
      throw Errors.syntax("unequal number of entries in row expressions");
    }
    if (left.size() > Limits.INDEX_COLUMNS) {
      throw Errors.tooDeep();
    }
    int last = left.size() - 1;
    Node rest = new Node.Compare(comparison, left.get(last), right.get(last));
    boolean below = comparison.holds(-1);
    for (int i = last - 1; i >= 0; i--) {
      Node a = left.get(i);
      Node b = right.get(i);
      if (comparison == Comparison.EQUAL || comparison == Comparison.NOT_EQUAL) {
        rest = junction(!below, List.of(new Node.Compare(comparison, a, b), rest));
      } else {
        Node strictly = new Node.Compare(below ? Comparison.LESS : Comparison.GREATER, a, b);
        Node tied = junction(true, List.of(new Node.Compare(Comparison.EQUAL, a, b), rest));
        Comparison loosely = below ? Comparison.LESS_OR_EQUAL : Comparison.GREATER_OR_EQUAL;
        Node either = junction(false, List.of(strictly, tied));
        rest = junction(true, List.of(new Node.Compare(loosely, a, b), either));
      }
    }
    return rest;
  }

  private Node membership(MembershipContext tree) {
    List<Node> fields = tree.IN() == null ? null : row(tree.value(0));
    if (fields != null) {
      return negatedIf(tree.NOT() != null, rowIn(fields, tree));
    }
    Node operand = value(tree.value(0));
    if (tree.getChildCount() == 1) {
      return operand;
    }
    Node node;
    if (tree.BETWEEN() != null) {
      Node low = new Node.Compare(Comparison.GREATER_OR_EQUAL, operand, value(tree.value(1)));
      Node high = new Node.Compare(Comparison.LESS_OR_EQUAL, operand, value(tree.value(2)));
      node = junction(true, List.of(low, high));
    } else if (tree.select() != null) {
      node =
          new Node.Quantified(Comparison.EQUAL, false, operand, subquery(tree.select(), Use.ROWS));
    } else if (tree.IN() != null) {
      List<Node> items = expressions(tree.expressions().expression());
      node =
          items.size() == 1
                  && items.getFirst() instanceof Node.Subquery(_, Use use)
                  && use == Use.SCALAR
              ? new Node.Quantified(Comparison.EQUAL, false, operand, asSet(items.getFirst()))
              : new Node.InList(operand, items);
    } else if (tree.expression() != null) {
      return matchAny(
          operand,
          tree.NOT() != null,
          asSet(expression(tree.expression())),
          tree.ALL() != null,
          tree.ILIKE() != null);
    } else {
      Node escape = tree.ESCAPE() == null ? null : value(tree.value(2));
      node = new Node.Match(operand, value(tree.value(1)), escape, tree.ILIKE() != null);
    }
    return negatedIf(tree.NOT() != null, node);
  }

  private Node operation(ValueContext tree) {
    if (tree.primary() != null) {
      return tree.expression() == null ? primary(tree.primary()) : subscript(tree);
    }
    if (tree.COLLATE() != null) {
      return new Node.Collate(value(tree.value(0)), Trees.builtInName(tree.qualifiedName()));
    }
    if (tree.AT() != null) {
      return function("timezone", List.of(value(tree.value(1)), value(tree.value(0))));
    }
    if (tree.type() != null) {
      return Trees.cast(value(tree.value(0)), tree.type());
    }
    if (tree.OPERATOR() != null) {
      return byOperator(tree, tree.operator.getText());
    }
    if (tree.value(1) != null) {
      return new Node.Infix(tree.operator.getText(), value(tree.value(0)), value(tree.value(1)));
    }
    boolean negative = tree.operator.getType() == SqlGrammar.MINUS;
    // As in PostgreSQL, the sign is part of a number, so the most negative integer is an integer.
    String number = signedNumber(tree);
    if (number != null && (!stored || tree.getSourceInterval().length() == 2)) {
      return new Node.Literal(Literals.number(number));
    }
    return new Node.Signed(negative, value(tree.value(0)));
  }

  /** PostgreSQL writes {@code LIKE} as {@code ~~} in the definitions of views and policies. */
  private Node byOperator(ValueContext tree, String symbol) {
    Node left = value(tree.value(0));
    boolean compares = symbol.matches("[<>!]?=|<>?|>");
    boolean matches = symbol.contains("~~");
    boolean negated = symbol.startsWith("!");
    if (tree.value(1) != null) {
      Node right = value(tree.value(1));
      return compares
          ? new Node.Compare(Comparison.of(symbol), left, right)
          : matches
              ? negatedIf(negated, new Node.Match(left, right, null, symbol.endsWith("*")))
              : new Node.Infix(symbol, left, right);
    }
    Node set =
        tree.select() != null
            ? subquery(tree.select(), Use.ROWS)
            : asSet(expression(tree.expression()));
    if (!compares && !matches) {
      throw Errors.unsupported("operator " + symbol + " with ANY or ALL");
    }
    return compares
        ? new Node.Quantified(Comparison.of(symbol), tree.ALL() != null, left, set)
        : matchAny(left, negated, set, tree.ALL() != null, symbol.endsWith("*"));
  }

  /** The negation belongs to the operator, and so turns {@code ANY} into {@code ALL}. */
  private static Node matchAny(
      Node text, boolean negated, Node patterns, boolean all, boolean ignoreCase) {
    return negatedIf(negated, new Node.MatchAny(text, patterns, all != negated, ignoreCase));
  }

  /** The text of a number that has only minus signs and parentheses around it, or else null. */
  private static @Nullable String signedNumber(ValueContext outermost) {
    boolean negative = false;
    for (ValueContext tree = outermost; tree != null; ) {
      if (tree.getChildCount() == 2 && tree.MINUS() != null) {
        negative = !negative;
        tree = tree.value(0);
      } else if (tree.expression() != null) {
        return null;
      } else if (tree.primary() instanceof ParenthesizedContext inner
          && !isRow(inner)
          && inner.label() == null) {
        tree = Trees.loneValue(inner.expressions().expression(0));
      } else {
        return tree.primary() instanceof LiteralContext literal
                && (literal.INTEGER() != null || literal.DECIMAL() != null)
            ? (negative ? "-" : "") + literal.getText()
            : null;
      }
    }
    return null;
  }

  private Node primary(PrimaryContext tree) {
    return switch (tree) {
      case LiteralContext _, ParameterContext _ -> atom(tree.getStart());
      case DefaultValueContext _ -> new Node.Default();
      case NiladicContext call ->
          new Node.FunctionCall(
              Literals.name(tree.getStart().getText()),
              call.expressions() == null ? List.of() : arguments(call.expressions()),
              false);
      case IntervalContext interval ->
          new Node.Interval(
              Literals.string(interval.STRING().getText()),
              Trees.optionalName(interval.intervalField()));
      case TypedLiteralContext typed ->
          new Node.Cast(
              atom(tree.getStop()),
              Trees.type(typed.typeName(), typed.modifiers(), typed.zone(), false));
      case ExistsContext exists -> subquery(Trees.select(exists.subselect()), Use.EXISTS);
      case CallContext call -> call(call);
      case NamedCallContext call -> namedCall(call);
      case SideCallContext call ->
          function(Literals.name(call.getStart().getText()), arguments(call.expressions()));
      case ExtractContext call -> {
        Node field =
            call.name() != null
                ? new Node.Literal(Trees.name(call.name()))
                : atom(call.getChild(TerminalNode.class, 2).getSymbol());
        yield function("extract", List.of(field, expression(call.expression())));
      }
      case PositionContext call ->
          function("position", List.of(value(call.value(1)), value(call.value(0))));
      case SubstringContext call -> substring(call);
      case TrimContext call -> trim(call);
      case WholeRowContext row -> new Node.Star(Trees.tableName(row.qualifiedName()));
      case ArraySubqueryContext array -> subquery(Trees.select(array.subselect()), Use.ARRAY);
      case ColumnContext column -> column(Trees.parts(column.qualifiedName()));
      case CastContext cast -> Trees.cast(expression(cast.expression()), cast.type());
      case CaseExpressionContext choice ->
          new Node.Case(
              optional(choice.operand),
              map(choice.when(), when -> expression(when.expression(0))),
              map(choice.when(), when -> expression(when.expression(1))),
              optional(choice.otherwise));
      case ArrayContext array -> new Node.ArrayOf(arguments(array.expressions()));
      case SubqueryContext subquery -> subquery(subquery.select(), Use.SCALAR);
      case ParenthesizedContext inner when inner.label() != null && !isRow(inner) ->
          new Node.Field(expression(inner.expressions().expression(0)), Trees.name(inner.label()));
      case ParenthesizedContext inner when !isRow(inner) ->
          expression(inner.expressions().expression(0));
      default -> throw Errors.unsupported("a row value outside a comparison");
    };
  }

  private Node call(CallContext call) {
    List<Node> arguments =
        call.STAR() != null ? List.of(new Node.Star(null)) : arguments(call.expressions());
    String name = Trees.builtInName(call.qualifiedName());
    selects.noteCall(name);
    if (name.equals("row_to_json")
        && call.getChildCount() == 4
        && arguments.size() == 1
        && arguments.getFirst() instanceof Node.Subquery(Command.Select select, Use use)
        && use == Use.SCALAR
        && SelectBuilder.onlyNamesItsRow(select)) {
      // A row is a value only as JSON, so the call moves to where the row is.
      return new Node.Subquery(
          select.giving(
              new Command.Item(function(name, List.of(select.items().getFirst().node())), null)),
          use);
    }
    if (name.equals("setval")
        && !arguments.isEmpty()
        && arguments.getFirst() instanceof Node.NamedCast cast
        && cast.name().equals("regclass")) {
      // A sequence has no oid, so it goes by its name.
      arguments = new ArrayList<>(arguments);
      arguments.set(0, cast.operand());
    }
    Node.FunctionCall plain = new Node.FunctionCall(name, arguments, call.DISTINCT() != null);
    if (call.orderBy() == null && call.FILTER() == null && call.OVER() == null) {
      return plain;
    }
    return new Node.AggregateCall(
        plain,
        selects.sorts(call.orderBy()),
        selects.where(call.where()),
        call.OVER() == null ? null : selects.over(call));
  }

  /** Of the functions here, only {@code make_interval} is commonly called so. */
  private Node namedCall(NamedCallContext call) {
    String function = Trees.builtInName(call.qualifiedName());
    Map<String, Node> given = new HashMap<>();
    for (NamedArgumentContext argument : call.namedArgument()) {
      String name = Trees.name(argument.name());
      if (!function.equals("make_interval")
          || !INTERVAL_PARTS.contains(name)
          || given.put(name, expression(argument.expression())) != null) {
        throw Errors.unsupported("a named argument");
      }
    }
    return function(
        function,
        INTERVAL_PARTS.stream()
            .map(part -> given.getOrDefault(part, new Node.Literal(0L)))
            .toList());
  }

  private Node subscript(ValueContext tree) {
    return switch (tree.primary()) {
      case ColumnContext _, ParenthesizedContext _ ->
          new Node.Subscript(primary(tree.primary()), expression(tree.expression()));
      default -> throw Errors.unsupportedNear("[");
    };
  }

  private Node substring(SubstringContext call) {
    List<Node> arguments = new ArrayList<>(arguments(call.expressions()));
    if (call.from != null || call.count != null) {
      if (arguments.size() > 1) {
        throw Errors.unsupportedNear(call.getStart().getText());
      }
      arguments.add(call.from == null ? new Node.Literal(1L) : expression(call.from));
    }
    if (call.count != null) {
      arguments.add(expression(call.count));
    }
    return function("substring", arguments);
  }

  private Node trim(TrimContext call) {
    List<Node> arguments = new ArrayList<>(arguments(call.expressions()));
    if (call.FROM() != null) {
      arguments.addFirst(expression(call.expression()));
    }
    return function(
        call.LEADING() != null ? "ltrim" : call.TRAILING() != null ? "rtrim" : "btrim", arguments);
  }

  private static Node function(String name, List<Node> arguments) {
    return new Node.FunctionCall(name, arguments, false);
  }

  List<Node> arguments(@Nullable ExpressionsContext tree) {
    return tree == null ? List.of() : expressions(tree.expression());
  }

  private Node subquery(SelectContext tree, Use use) {
    return new Node.Subquery(selects.select(tree), use);
  }

  private void descend(int levels) {
    depth += levels;
    if (depth > Limits.EXPRESSION_DEPTH) {
      throw Errors.tooDeep();
    }
  }

  private static Node column(List<String> parts) {
    String relation =
        parts.size() == 1 ? null : Trees.namedTable(parts.subList(0, parts.size() - 1)).name();
    return new Node.ColumnName(relation, parts.getLast());
  }

  private static Node atom(Token token) {
    String source = token.getText();
    return switch (token.getType()) {
      case SqlGrammar.NULL -> new Node.Literal(null);
      case SqlGrammar.TRUE -> new Node.Literal(true);
      case SqlGrammar.FALSE -> new Node.Literal(false);
      case SqlGrammar.STRING -> new Node.Literal(Literals.string(source));
      case SqlGrammar.PARAMETER -> {
        if (Literals.number(source.substring(1)) instanceof Long number
            && number >= 1
            && number <= Limits.STATEMENT_TOKENS) {
          yield new Node.Parameter(number.intValue() - 1);
        }
        throw Errors.noParameter(source);
      }
      default -> new Node.Literal(Literals.number(source));
    };
  }

  private static Node junction(boolean and, List<Node> operands) {
    return operands.size() == 1 ? operands.getFirst() : new Node.Junction(and, operands);
  }

  private static Node negatedIf(boolean negated, Node node) {
    return negated ? new Node.Not(node) : node;
  }

  /** A loop, since a stream would take ten stack frames for each level of the tree. */
  private static <T> List<Node> map(List<T> trees, Function<T, Node> build) {
    List<Node> nodes = new ArrayList<>(trees.size());
    for (T tree : trees) {
      nodes.add(build.apply(tree));
    }
    return nodes;
  }
}
