package tidemark.frontend.catalog;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.frontend.catalog.Syntax.Block;
import tidemark.frontend.catalog.Syntax.Call;
import tidemark.frontend.catalog.Syntax.Cast;
import tidemark.frontend.catalog.Syntax.ColumnName;
import tidemark.frontend.catalog.Syntax.Expr;
import tidemark.frontend.catalog.Syntax.From;
import tidemark.frontend.catalog.Syntax.Item;
import tidemark.frontend.catalog.Syntax.Literal;
import tidemark.frontend.catalog.Syntax.Operation;
import tidemark.frontend.catalog.Syntax.Parameter;
import tidemark.frontend.catalog.Syntax.Quantified;
import tidemark.frontend.catalog.Syntax.RowNumber;
import tidemark.frontend.catalog.Syntax.Select;
import tidemark.frontend.catalog.Syntax.SortKey;
import tidemark.frontend.catalog.Syntax.Subquery;
import tidemark.sql.syntax.Lexeme;

/** Parses the SQL that tools use on the catalog. Anything else is refused with 0A000. */
final class Parser {
  private static final int MAX_DEPTH = 100;
  private static final Expr TRUE = new Literal(true);
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "!=", "<", "<=", ">", ">=");
  private static final Set<String> OTHER_OPERATORS =
      Set.of("||", "&", "~", "!~", "~*", "!~*", "~~", "!~~");

  private final Words words;
  private int depth;

  private Parser(Words words) {
    this.words = words;
  }

  static Select parse(List<Lexeme> lexemes) {
    Words words = new Words(lexemes);
    Select select = new Parser(words).select();
    words.expectEnd();
    return select;
  }

  private Select select() {
    List<Block> blocks = new ArrayList<>(List.of(nested(this::block)));
    boolean all = words.at("union", "all");
    while (all ? words.take("union", "all") : words.take("union")) {
      blocks.add(nested(this::block));
    }
    List<SortKey> order = orderBy();
    long limit = words.take("limit") ? integer() : Long.MAX_VALUE;
    return new Select(blocks, blocks.size() > 1 && !all, order, limit);
  }

  private Block block() {
    if (words.take("values", "(")) {
      List<Item> row = closedBy(")", words.list(() -> new Item(expression(), null)));
      return new Block(false, row, List.of(), TRUE, List.of());
    }
    words.expect("select");
    boolean distinct = words.take("distinct");
    List<Item> items = words.list(() -> new Item(expression(), alias()));
    List<From> from = new ArrayList<>();
    if (words.take("from")) {
      words.list(this::joined).forEach(from::addAll);
    }
    Expr where = words.take("where") ? expression() : TRUE;
    List<Expr> groupBy = words.take("group", "by") ? words.list(this::expression) : List.of();
    return new Block(distinct, items, from, where, groupBy);
  }

  private List<From> joined() {
    List<From> tables = new ArrayList<>(List.of(from(false, false)));
    while (true) {
      if (words.take("left", "join") || words.take("left", "outer", "join")) {
        tables.add(from(true, true));
      } else if (words.take("join") || words.take("inner", "join")) {
        tables.add(from(false, true));
      } else if (words.take("cross", "join")) {
        tables.add(from(false, false));
      } else {
        return tables;
      }
    }
  }

  private From from(boolean outer, boolean hasCondition) {
    Expr rows = words.take("(") ? subquery() : named();
    String alias = alias();
    List<String> columns = List.of();
    if (alias != null && words.take("(")) {
      columns = closedBy(")", words.list(words::name));
    }
    Expr on = null;
    if (hasCondition) {
      words.expect("on");
      on = expression();
    }
    return new From(rows, alias == null ? CompiledBlock.nameOf(rows) : alias, columns, outer, on);
  }

  private @Nullable String alias() {
    return words.take("as") || words.atName() ? words.name() : null;
  }

  private List<SortKey> orderBy() {
    return words.take("order", "by")
        ? words.list(() -> new SortKey(expression(), !words.take("asc") && words.take("desc")))
        : List.of();
  }

  private Expr expression() {
    return nested(() -> chain("or", () -> chain("and", this::negation)));
  }

  private Expr chain(String operator, Supplier<Expr> operand) {
    List<Expr> operands = new ArrayList<>();
    do {
      operands.add(operand.get());
    } while (words.take(operator));
    return operands.size() == 1 ? operands.getFirst() : new Operation(operator, operands);
  }

  private Expr negation() {
    if (words.take("not")) {
      return new Operation("not", nested(this::negation));
    }
    Expr left = membership();
    if (words.atSymbolIn(COMPARISONS)) {
      left = binary(words.next().value(), left, this::membership);
    }
    if (words.take("is")) {
      boolean not = words.take("not");
      words.expect("null");
      return negatedIf(not, new Operation("is null", left));
    }
    return left;
  }

  private Expr membership() {
    Expr left = operation();
    boolean not = words.take("not");
    if (words.take("in", "(")) {
      Expr array = words.at("select") ? subquery() : new Operation("array", arguments(")"));
      return negatedIf(not, new Quantified("=", false, left, array));
    }
    if (words.take("like")) {
      return negatedIf(not, new Operation("~~", left, operation()));
    }
    if (not) {
      throw words.unexpected();
    }
    return left;
  }

  /** The operators that PostgreSQL gives no precedence of their own. */
  private Expr operation() {
    Expr left = sum();
    while (true) {
      if (words.take("operator", "(", "pg_catalog", ".")) {
        if (!words.atSymbolIn(COMPARISONS) && !words.atSymbolIn(OTHER_OPERATORS)) {
          throw words.unexpected();
        }
        left = binary(closedBy(")", words.next().value()), left, this::sum);
      } else if (words.atSymbolIn(OTHER_OPERATORS)) {
        left = binary(words.next().value(), left, this::sum);
      } else {
        return left;
      }
    }
  }

  private Expr binary(String operator, Expr left, Supplier<Expr> right) {
    boolean all = words.take("all", "(");
    if (all || words.take("any", "(")) {
      Expr array = words.at("select") ? subquery() : closedBy(")", expression());
      return new Quantified(operator, all, left, array);
    }
    return new Operation(operator, left, right.get());
  }

  private Expr sum() {
    Expr left = words.at("-") ? new Literal(0L) : suffixed();
    while (words.at("+") || words.at("-")) {
      left = new Operation(words.next().value(), left, suffixed());
    }
    return left;
  }

  private Expr suffixed() {
    Expr value = primary();
    while (true) {
      if (words.take("::")) {
        value = new Cast(value, typeName());
      } else if (words.take("[")) {
        value = new Operation("[]", value, closedBy("]", expression()));
      } else if (words.take(".")) {
        value = new Operation("." + words.name(), value);
      } else if (!words.take("collate", "pg_catalog", ".", "default")) {
        return value;
      }
    }
  }

  private Expr primary() {
    switch (words.peek().kind()) {
      case STRING -> {
        return new Literal(words.next().value());
      }
      case NUMBER -> {
        return new Literal(integer());
      }
      case PARAMETER -> {
        String number = words.next().value().substring(1);
        return new Parameter(
            Math.toIntExact((Long) TextFormat.parse(SqlType.SMALLINT, number, ZoneOffset.UTC)));
      }
      default -> {}
    }
    if (words.take("null")) {
      return new Literal(null);
    } else if (words.at("true") || words.at("false")) {
      return new Literal(words.next().is("true"));
    } else if (words.take("*")) {
      return new ColumnName(null, "*");
    } else if (words.take("(")) {
      return words.at("select") ? new Operation("scalar", subquery()) : closedBy(")", expression());
    } else if (words.take("exists", "(")) {
      return new Operation("exists", subquery());
    } else if (words.take("array", "(")) {
      return subquery();
    } else if (words.take("array", "[")) {
      return new Operation("array", arguments("]"));
    } else if (words.take("case")) {
      return caseExpression();
    } else if (words.take("cast", "(")) {
      return closedBy(")", new Cast(closedBy("as", expression()), typeName()));
    } else if (words.take("trim", "(", "both")) {
      Expr characters = closedBy("from", expression());
      return new Call("btrim", List.of(closedBy(")", expression()), characters));
    } else if (words.take("row_number", "(", ")", "over", "(")) {
      List<Expr> partition =
          words.take("partition", "by") ? words.list(this::expression) : List.of();
      return closedBy(")", new RowNumber(partition, orderBy()));
    }
    return named();
  }

  /** A column, a table or a call. */
  private Expr named() {
    boolean niladic = !words.atName();
    String qualifier = null;
    String name = words.name();
    if (words.take(".")) {
      qualifier = name;
      name = words.take("*") ? "*" : words.name();
    }
    if (words.take("(")) {
      boolean builtIn = qualifier == null || qualifier.equals("pg_catalog");
      return new Call(
          builtIn ? name : qualifier + "." + name,
          words.take("*", ")") ? List.of() : arguments(")"));
    }
    return niladic ? new Call(name, List.of()) : new ColumnName(qualifier, name);
  }

  /** The operands are each condition with its result, and last the {@code ELSE}. */
  private Expr caseExpression() {
    Expr operand = words.at("when") ? null : expression();
    List<Expr> arguments = new ArrayList<>();
    while (words.take("when")) {
      Expr tested = closedBy("then", expression());
      arguments.add(operand == null ? tested : new Operation("=", operand, tested));
      arguments.add(expression());
    }
    arguments.add(words.take("else") ? expression() : new Literal(null));
    return closedBy("end", new Operation("case", arguments));
  }

  private String typeName() {
    words.take("pg_catalog", ".");
    String name = words.name();
    return words.take("[", "]") ? name + "[]" : name;
  }

  private Expr subquery() {
    return closedBy(")", new Subquery(select()));
  }

  private List<Expr> arguments(String close) {
    return closedBy(close, words.at(close) ? List.of() : words.list(this::expression));
  }

  private long integer() {
    if (words.peek().kind() != Lexeme.Kind.NUMBER) {
      throw words.unexpected();
    }
    return Datums.integer(words.next().value());
  }

  private <T> T closedBy(String close, T parsed) {
    words.expect(close);
    return parsed;
  }

  private <T> T nested(Supplier<T> part) {
    if (++depth > MAX_DEPTH) {
      throw Datums.tooComplex();
    }
    T parsed = part.get();
    depth--;
    return parsed;
  }

  private static Expr negatedIf(boolean not, Expr condition) {
    return not ? new Operation("not", condition) : condition;
  }
}
