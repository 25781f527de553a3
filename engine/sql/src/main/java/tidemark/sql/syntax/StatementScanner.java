package tidemark.sql.syntax;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.Shape;

/**
 * Finds the statements of a text in one pass, and in each the literals that can become parameters.
 *
 * <p>A literal stays in the text wherever a parameter would mean something else: in {@code ORDER
 * BY} and {@code GROUP BY}, where a number is a position; in an expression that may have to match
 * one in those clauses; in a type modifier or an interval; as the key of {@code ->>}, which may
 * have to match an index; as the name of a setting that is read; and where a minus sign would
 * change its type.
 */
public final class StatementScanner {
  enum Clause {
    OTHER,
    SELECT_LIST,
    GROUP_BY,
    HAVING,
    ORDER_BY,
    TYPE_MODIFIER
  }

  record Literal(int start, int end, Clause clause, Object value) {}

  private static final String READS_SETTING = "current_setting(";
  private static final Long INTEGER_MIN_MAGNITUDE = 1L << 31;
  private static final BigDecimal BIGINT_MIN_MAGNITUDE = new BigDecimal(Long.MIN_VALUE).negate();

  private final String text;
  private final Lexer lexer;
  private final List<Literal> literals = new ArrayList<>();
  private final Deque<Clause> enclosing = new ArrayDeque<>(4);
  private Clause clause = Clause.OTHER;

  /** By depth of parentheses, whether they hold a query, in which FROM begins a clause. */
  private final BitSet inQuery = new BitSet();

  private Clause nextParenthesis = Clause.OTHER;
  private boolean keepsNextLiteral;
  private boolean afterDistinct;
  private boolean afterString;
  private boolean beforeLabel;
  private boolean matchesExpressions;
  private boolean isData;
  private boolean isSet;
  private int highestParameter;
  private int start;
  private int end;

  public StatementScanner(String text) {
    this.text = text;
    this.lexer = new Lexer(text);
  }

  /** Moves to the next statement that is not empty. */
  public boolean next() {
    Lexer.Kind kind;
    do {
      kind = lexer.next();
    } while (lexer.isSymbol(';'));
    if (kind == Lexer.Kind.END) {
      return false;
    }
    beginStatement();
    for (int count = 1; kind != Lexer.Kind.END && !lexer.isSymbol(';'); count++) {
      if (count > Limits.STATEMENT_TOKENS) {
        throw Tokens.tooMany();
      }
      take(kind);
      end = lexer.end();
      kind = lexer.next();
    }
    return true;
  }

  /** The highest token in the comments passed since the last call, or 0. */
  public long takeToken() {
    return lexer.takeToken();
  }

  /** The statement as it was written, without the comments and space around it. */
  public String source() {
    return text.substring(start, end);
  }

  /** The highest {@code $n} that the statement itself has, or 0. */
  public int highestParameter() {
    return highestParameter;
  }

  /** Whether it is a query or a mutation that has literals. */
  public boolean canLift() {
    return isData && !literals.isEmpty();
  }

  /** The string of a {@code SET} that ends in its one literal, or null. */
  public @Nullable String settingValue() {
    boolean simple = isSet && literals.size() == 1 && literals.getFirst().end == end;
    return simple && literals.getFirst().value instanceof String value ? value : null;
  }

  /** A statement that has a {@link #settingValue}, with that string emptied. */
  public String sourceWithoutSettingValue() {
    return text.substring(start, literals.getFirst().start) + " ''";
  }

  /** The statement with parameters in place of literals, whose values are added to the list. */
  public Shape lift(List<Object> values) {
    StringBuilder sql = new StringBuilder(end - start + 16);
    List<SqlType> types = new ArrayList<>(literals.size());
    int copied = start;
    for (Literal literal : liftedLiterals()) {
      values.add(literal.value);
      types.add(Literals.typeOf(literal.value));
      sql.append(text, copied, literal.start).append(spaceIfWordAt(literal.start - 1));
      sql.append('$').append(values.size()).append(spaceIfWordAt(literal.end));
      copied = literal.end;
    }
    return new Shape(sql.append(text, copied, end).toString(), types);
  }

  List<Literal> liftedLiterals() {
    List<Literal> lifted = new ArrayList<>(literals.size());
    boolean groupsByLiteral = false;
    for (Literal literal : literals) {
      boolean stays =
          switch (literal.clause) {
            case OTHER -> false;
            case SELECT_LIST -> matchesExpressions;
            case HAVING -> groupsByLiteral;
            case GROUP_BY, ORDER_BY, TYPE_MODIFIER -> true;
          };
      groupsByLiteral |= literal.clause == Clause.GROUP_BY;
      if (!stays && !narrowsIfNegated(literal.value)) {
        lifted.add(literal);
      }
    }
    return lifted;
  }

  static boolean narrowsIfNegated(Object value) {
    return value instanceof BigDecimal numeric
        ? numeric.compareTo(BIGINT_MIN_MAGNITUDE) == 0
        : value.equals(INTEGER_MIN_MAGNITUDE);
  }

  private String spaceIfWordAt(int position) {
    return position < end && Lexer.isWordPart(text.charAt(position)) ? " " : "";
  }

  private void beginStatement() {
    start = lexer.start();
    literals.clear();
    enclosing.clear();
    clause = Clause.OTHER;
    matchesExpressions = false;
    beforeLabel = false;
    afterString = false;
    highestParameter = 0;
    isSet = lexer.isWord("set");
    isData =
        lexer.isWord("select")
            || lexer.isWord("with")
            || lexer.isSymbol('(')
            || lexer.isWord("insert")
            || lexer.isWord("update")
            || lexer.isWord("delete");
  }

  private void take(Lexer.Kind kind) {
    switch (kind) {
      case WORD -> takeWord();
      case NUMBER -> addLiteral(lexer.number());
      case STRING -> addLiteral(Literals.string(text, lexer.start(), lexer.end()));
      case PARAMETER -> {
        boolean fits = lexer.end() - lexer.start() <= "$65535".length();
        int number = fits ? Integer.parseInt(text, lexer.start() + 1, lexer.end(), 10) : 0;
        if (number < 1 || number > Limits.PARAMETERS) {
          throw Errors.noParameter(lexer.source());
        }
        highestParameter = Math.max(highestParameter, number);
      }
      case SYMBOL -> {
        if (lexer.isSymbol('(')) {
          enclosing.push(clause);
          inQuery.clear(enclosing.size());
          clause = nextParenthesis;
        } else if (lexer.isSymbol(')') && !enclosing.isEmpty()) {
          clause = enclosing.pop();
        }
      }
      case QUOTED_NAME, END -> {}
    }
    if (afterString && (lexer.isWord("between") || lexer.isWord("in"))) {
      // It takes a type anew for each comparison, which a parameter cannot.
      Literal last = literals.removeLast();
      literals.add(new Literal(last.start, last.end, Clause.TYPE_MODIFIER, last.value));
    }
    afterString =
        kind == Lexer.Kind.STRING || (afterString && (lexer.isSymbol(')') || lexer.isWord("not")));
    keepsNextLiteral =
        lexer.isWord("interval")
            || (kind == Lexer.Kind.SYMBOL && text.startsWith("->>", lexer.end() - 3));
    afterDistinct = lexer.isWord("distinct");
    beforeLabel = lexer.isWord("as") || lexer.isSymbol('.');
    nextParenthesis =
        takesModifiers()
                || text.regionMatches(true, lexer.start(), READS_SETTING, 0, READS_SETTING.length())
            ? Clause.TYPE_MODIFIER
            : clause;
  }

  /**
   * Only reserved words change the clause, and not after a dot or {@code AS}, where they are names.
   */
  private void takeWord() {
    if (beforeLabel) {
      return;
    }
    if (lexer.isWord("select")) {
      clause = Clause.SELECT_LIST;
      inQuery.set(enclosing.size());
    } else if (lexer.isWord("from")) {
      // IS DISTINCT FROM and extract(day FROM d) do not end a clause.
      clause = afterDistinct || !inQuery.get(enclosing.size()) ? clause : Clause.OTHER;
    } else if (lexer.isWord("group")) {
      clause = Clause.GROUP_BY;
      matchesExpressions = true;
    } else if (lexer.isWord("having")) {
      clause = Clause.HAVING;
    } else if (lexer.isWord("window")) {
      clause = Clause.SELECT_LIST;
    } else if (lexer.isWord("order")) {
      clause = Clause.ORDER_BY;
    } else if (lexer.isWord("limit") || lexer.isWord("offset") || lexer.isWord("fetch")) {
      clause = Clause.OTHER;
    } else if (lexer.isWord("distinct")) {
      matchesExpressions = true;
    }
  }

  private boolean takesModifiers() {
    return lexer.isWord("numeric")
        || lexer.isWord("decimal")
        || lexer.isWord("varchar")
        || lexer.isWord("varying")
        || lexer.isWord("timestamp")
        || lexer.isWord("timestamptz");
  }

  private void addLiteral(Object value) {
    Clause place = keepsNextLiteral ? Clause.TYPE_MODIFIER : clause;
    literals.add(new Literal(lexer.start(), lexer.end(), place, value));
  }
}
