package tidemark.sql.syntax;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.Shape;
import tidemark.sql.grammar.SqlGrammar;
import tidemark.sql.grammar.SqlGrammar.CallContext;
import tidemark.sql.grammar.SqlGrammar.ColumnContext;
import tidemark.sql.grammar.SqlGrammar.CommonTableContext;
import tidemark.sql.grammar.SqlGrammar.DeleteContext;
import tidemark.sql.grammar.SqlGrammar.ExtractContext;
import tidemark.sql.grammar.SqlGrammar.InsertContext;
import tidemark.sql.grammar.SqlGrammar.LimitContext;
import tidemark.sql.grammar.SqlGrammar.MembershipContext;
import tidemark.sql.grammar.SqlGrammar.NegationContext;
import tidemark.sql.grammar.SqlGrammar.NiladicContext;
import tidemark.sql.grammar.SqlGrammar.OffsetContext;
import tidemark.sql.grammar.SqlGrammar.QualifiedNameContext;
import tidemark.sql.grammar.SqlGrammar.RelationContext;
import tidemark.sql.grammar.SqlGrammar.SelectContext;
import tidemark.sql.grammar.SqlGrammar.SelectItemContext;
import tidemark.sql.grammar.SqlGrammar.TypeContext;
import tidemark.sql.grammar.SqlGrammar.TypeNameContext;
import tidemark.sql.grammar.SqlGrammar.TypedLiteralContext;
import tidemark.sql.grammar.SqlGrammar.UpdateContext;
import tidemark.sql.grammar.SqlGrammar.ValueContext;
import tidemark.sql.grammar.SqlGrammar.WholeRowContext;
import tidemark.sql.grammar.SqlGrammar.ZoneContext;

/**
 * Finds what the grammar takes, but PostgreSQL refuses or reads in another way. Only clients are
 * refused: a statement in the log, or an expression in the catalog, may be from release 0.1.0.
 */
public final class Spelling {
  /** The unreserved words that label a column only after {@code AS}. */
  private static final Set<String> NEED_AS =
      Set.of(
          "char",
          "character",
          "day",
          "filter",
          "hour",
          "minute",
          "month",
          "over",
          "precision",
          "second",
          "varying",
          "within",
          "without",
          "year");

  /** In quotes or after a schema these are not keywords, and could name a user's own objects. */
  private static final Set<String> KEYWORD_TYPES =
      Set.of("boolean", "smallint", "integer", "int", "bigint", "float", "decimal", "dec");

  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of(
          "coalesce",
          "greatest",
          "least",
          "nullif",
          "current_timestamp",
          "localtimestamp",
          "current_date",
          "current_catalog",
          "current_role",
          "user");

  private final Set<String> aliases = new HashSet<>();
  private final Set<List<String>> qualifiers = new HashSet<>();

  private final Shape shape;
  private @Nullable SqlException refusal;

  /** Whether it has a parameter where only a literal can stand, as in {@code date $1}. */
  private boolean needsLiteral;

  Spelling(ParserRuleContext statement, Shape shape) {
    this.shape = shape;
    Deque<ParserRuleContext> waiting = new ArrayDeque<>(List.of(statement));
    try {
      while (!waiting.isEmpty()) {
        ParserRuleContext rule = waiting.pop();
        checkRule(rule);
        rule.getRuleContexts(ParserRuleContext.class).forEach(waiting::push);
      }
      checkSchemas();
    } catch (SqlException e) {
      refusal = e;
    }
  }

  /**
   * Fails unless a client may send the statement.
   *
   * @param lifted whether its parameters stand for literals
   */
  void require(boolean lifted) {
    if (refusal != null) {
      throw new SqlException(refusal.state(), Objects.requireNonNull(refusal.getMessage()));
    }
    if (needsLiteral && !lifted) {
      throw Errors.syntax("a parameter cannot stand after a type name, or with a sign before ROWS");
    }
  }

  /** Each schema and table that stands before the name of a column, or before a star. */
  public Set<List<String>> qualifiers() {
    return qualifiers;
  }

  private void checkRule(ParserRuleContext rule) {
    switch (rule) {
      case SelectContext tree -> checkOrderOfClauses(tree);
      case SelectItemContext tree -> checkItem(tree);
      case RelationContext tree -> noteAlias(tree.name());
      case InsertContext tree -> noteAlias(tree.name());
      case SqlGrammar.OnConflictContext _ -> aliases.add("excluded");
      case UpdateContext tree -> checkTargetAlias(tree.name(), tree.AS() != null);
      case DeleteContext tree -> checkTargetAlias(tree.name(), tree.AS() != null);
      case LimitContext tree when tree.value() != null -> checkRowCount(tree.value());
      case OffsetContext tree when tree.getChildCount() > 2 ->
          checkRowCount(Trees.loneValue(tree.expression()));
      case NegationContext tree -> checkTests(tree);
      case NiladicContext tree
          when tree.OPEN() != null
              && !word(tree.getStart())
                  .matches(
                      tree.expressions() == null
                          ? "current_schema"
                          : "current_timestamp|localtimestamp") ->
          throw near(tree.OPEN().getSymbol());
      case WholeRowContext tree when !tree.qualifiedName().label().isEmpty() ->
          throw Errors.unsupported("a whole row with a schema");
      case ExtractContext tree
          when tree.PARAMETER() != null
              && liftedType(tree.PARAMETER().getSymbol()) != SqlType.UNKNOWN ->
          throw near(tree.PARAMETER().getSymbol());
      case CommonTableContext tree -> noteAlias(tree.name());
      case ColumnContext tree -> checkColumn(tree.qualifiedName());
      case CallContext tree -> checkCall(tree);
      case TypeContext tree -> checkType(tree.typeName(), tree.zone());
      case TypedLiteralContext tree -> checkTypedLiteral(tree);
      default -> {}
    }
  }

  /**
   * {@code public.t.a} passes over an alias {@code t} to find the table, which scopes cannot do.
   */
  private void checkSchemas() {
    if (qualifiers.stream().map(List::getLast).anyMatch(aliases::contains)) {
      throw Errors.unsupported("a schema before a name that is also an alias");
    }
  }

  private void noteAlias(@Nullable ParserRuleContext alias) {
    if (alias != null) {
      aliases.add(Trees.name(alias));
    }
  }

  private void checkTargetAlias(@Nullable ParserRuleContext alias, boolean afterAs) {
    if (alias != null && !afterAs && alias.getStart().getType() == SqlGrammar.SET) {
      throw near(alias.getStart());
    }
    noteAlias(alias);
  }

  private void checkItem(SelectItemContext item) {
    checkOperatorAsLabel(item);
    if (item.qualifiedName() != null && !item.qualifiedName().label().isEmpty()) {
      qualifiers.add(Trees.parts(item.qualifiedName()));
    }
    if (item.name() != null && NEED_AS.contains(word(item.getStop()))) {
      throw near(item.getStop());
    }
    if (item.name() != null
        && item.getStop().getType() == SqlGrammar.ESCAPE
        && endsInPattern(item.expression())) {
      throw Errors.syntax("ESCAPE must be followed by a character");
    }
  }

  /** After an operator's operand, PostgreSQL may take these words for the next operator. */
  private static void checkOperatorAsLabel(SelectItemContext item) {
    if (item.name() != null && Set.of("at", "operator").contains(word(item.getStop()))) {
      ValueContext value = Trees.loneValue(item.expression());
      if (value == null || value.primary() == null) {
        throw Errors.unsupportedNear(item.getStop().getText());
      }
    }
  }

  private static boolean endsInPattern(ParseTree expression) {
    ParseTree last = expression;
    while (last.getChildCount() > 0 && !(last instanceof MembershipContext)) {
      last = last.getChild(last.getChildCount() - 1);
    }
    return last instanceof MembershipContext test
        && test.ESCAPE() == null
        && test.expression() == null
        && (test.LIKE() != null || test.ILIKE() != null);
  }

  private void checkColumn(QualifiedNameContext column) {
    if (column.label().size() == 2) {
      qualifiers.add(Trees.parts(column).subList(0, 2));
    } else if (column.label().isEmpty() && word(column.getStart()).equals("system_user")) {
      throw Errors.unsupported("system_user");
    }
  }

  /** Locking clauses come before both {@code LIMIT} and {@code OFFSET}, or after both. */
  private static void checkOrderOfClauses(SelectContext select) {
    int changes = 0;
    for (int i = select.getChildCount() - 1, left = tailLength(select); left > 1; i--, left--) {
      boolean locks = select.getChild(i) instanceof SqlGrammar.LockContext;
      changes += locks != select.getChild(i - 1) instanceof SqlGrammar.LockContext ? 1 : 0;
    }
    if (changes > 1) {
      throw Errors.syntax("FOR UPDATE must come before or after both LIMIT and OFFSET");
    }
  }

  private static int tailLength(SelectContext select) {
    return select.limit().size() + select.offset().size() + select.lock().size();
  }

  /** Before {@code ROWS} an operator needs parentheses, unless it is a number's sign. */
  private void checkRowCount(@Nullable ValueContext count) {
    if (count == null || (count.primary() == null && !isSignedNumber(count))) {
      throw Errors.syntax("an expression before ROWS must be in parentheses");
    }
  }

  private boolean isSignedNumber(ValueContext value) {
    return value.getSourceInterval().length() == 2
        && switch (value.getStop().getType()) {
          case SqlGrammar.INTEGER, SqlGrammar.DECIMAL -> true;
          case SqlGrammar.PARAMETER -> liftedType(value.getStop()).isNumber();
          default -> false;
        };
  }

  private static void checkTests(NegationContext negation) {
    List<SqlGrammar.TestContext> tests = negation.test();
    for (int i = 1; i < tests.size(); i++) {
      if (tests.get(i - 1).DISTINCT() != null) {
        throw near(tests.get(i).getStart());
      }
    }
  }

  private static void checkCall(CallContext call) {
    QualifiedNameContext name = call.qualifiedName();
    // Their arguments can be output columns or keywords, which a function's cannot.
    if (Set.of("rollup", "cube", "normalize").contains(Trees.builtInName(name))) {
      throw Errors.unsupported(Comparisons.upper(name.getText()));
    }
    if (KEYWORD_FUNCTIONS.contains(Trees.builtInName(name))) {
      if (!isBare(name)) {
        throw Errors.unsupported("function " + name.getText());
      }
      if (call.orderBy() != null || call.FILTER() != null || call.OVER() != null) {
        throw Errors.unsupportedNear(name.getText());
      }
      if (call.ALL() != null || call.DISTINCT() != null) {
        throw near((call.ALL() != null ? call.ALL() : call.DISTINCT()).getSymbol());
      }
    }
  }

  private void checkTypedLiteral(TypedLiteralContext literal) {
    checkType(literal.typeName(), literal.zone());
    if (literal.PARAMETER() != null && liftedType(literal.getStop()) != SqlType.UNKNOWN) {
      throw near(literal.getStop());
    }
  }

  /** The type of a parameter in a place where only a literal can stand. */
  private SqlType liftedType(Token parameter) {
    needsLiteral = true;
    List<SqlType> types = shape.parameterTypes();
    return Literals.number(parameter.getText().substring(1)) instanceof Long number
            && number >= 1
            && number <= types.size()
        ? types.get(number.intValue() - 1)
        : SqlType.UNKNOWN;
  }

  private static void checkType(TypeNameContext type, @Nullable ZoneContext zone) {
    QualifiedNameContext name = type.qualifiedName();
    if (name != null && !isBare(name)) {
      if (KEYWORD_TYPES.contains(Trees.builtInName(name))) {
        throw Errors.unsupported("type " + name.getText());
      }
      if (zone != null) {
        throw near(zone.getStart());
      }
    }
  }

  private static boolean isBare(QualifiedNameContext name) {
    return name.label().isEmpty() && name.getStart().getType() != SqlGrammar.QUOTED_NAME;
  }

  private static String word(Token token) {
    return Comparisons.lower(token.getText());
  }

  private static SqlException near(Token token) {
    return Errors.syntaxNear("syntax error", token.getText());
  }
}
