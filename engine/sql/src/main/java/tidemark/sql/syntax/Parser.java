package tidemark.sql.syntax;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import tidemark.core.Heap;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.Names;
import tidemark.sql.Shape;
import tidemark.sql.grammar.SqlGrammar;

/** Runs the grammar, once for each shape. What it gives depends on the text alone. */
public final class Parser {
  private static final int CACHED_CHARS = 1 << 20;

  /** The grammar passes through up to this many rules for each level of nesting. */
  private static final int RULES_PER_LEVEL = 12;

  private static final int UNCHECKED_TOKENS = 64 << 10;

  /** Bytes for its part of the tree, and for the collector to work in. */
  private static final int ROOM_PER_TOKEN = 800;

  private static final LoadingCache<Shape, Syntax> CACHE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHED_CHARS)
          .weigher((Shape shape, Syntax syntax) -> shape.weight())
          .build(Parser::parseAfresh);

  /** The grammar's tree takes some 500 bytes a token, so a process holds one long one at most. */
  private static final Lock LONG_PARSE = new ReentrantLock(/* fair= */ true);

  /** For a long text's turn to be parsed. */
  public static final long MAX_WAIT_SECONDS = 2;

  /** The planner asks for it next, and the cache may have found it too heavy to keep. */
  private static volatile WeakReference<Map.Entry<Shape, Syntax>> lastLong =
      new WeakReference<>(null);

  /** A statement, with its tree if it is one that is planned. */
  public record Syntax(Statement statement, @Nullable Command command, Spelling spelling) {}

  private Parser() {}

  public static Syntax parse(Shape shape) {
    if (!shape.isLong()) {
      return CACHE.get(shape);
    }
    // The cache would keep other shapes waiting while it loads this one.
    Syntax syntax = CACHE.getIfPresent(shape);
    if (syntax == null) {
      Map.Entry<Shape, Syntax> last = lastLong.get();
      syntax = last != null && last.getKey().equals(shape) ? last.getValue() : parseAlone(shape);
      CACHE.put(shape, syntax);
    }
    return syntax;
  }

  private static Syntax parseAlone(Shape shape) {
    try {
      if (!LONG_PARSE.tryLock(MAX_WAIT_SECONDS, TimeUnit.SECONDS)) {
        throw tooManyLong();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw SqlException.cancelled();
    }
    try {
      Syntax syntax = parseAfresh(shape);
      lastLong = new WeakReference<>(Map.entry(shape, syntax));
      return syntax;
    } finally {
      LONG_PARSE.unlock();
    }
  }

  public static SqlException tooManyLong() {
    return new SqlException(SqlState.OVERLOADED, "too many long statements wait to be parsed");
  }

  /**
   * Parses what a client sent.
   *
   * @param lifted whether its parameters stand for literals
   */
  public static Statement admit(Shape shape, boolean lifted) {
    Syntax syntax = parse(shape);
    syntax.spelling.require(lifted);
    return syntax.statement;
  }

  /** Parses the text of a default or of a check. */
  public static Node parseExpression(String sql) {
    return new NodeBuilder(true).expression(run(sql, SqlGrammar::expression));
  }

  /** The text of a check with other names for its columns, and no table before any of them. */
  public static String withColumnNames(String sql, UnaryOperator<String> newName) {
    StringBuilder text = new StringBuilder(sql);
    List<ParseTree> parts =
        org.antlr.v4.runtime.tree.Trees.getDescendants(run(sql, SqlGrammar::expression));
    for (ParseTree part : parts.reversed()) {
      if (part instanceof SqlGrammar.ColumnContext column) {
        String name = newName.apply(Trees.parts(column.qualifiedName()).getLast());
        int end = column.getStop().getStopIndex() + 1;
        // A name that was in quotes may touch a keyword.
        boolean isQuoted =
            sql.charAt(end - 1) == '"' || column.getStart().getType() == SqlGrammar.QUOTED_NAME;
        text.replace(
            column.getStart().getStartIndex(),
            end,
            isQuoted ? Names.quote(name) : Lexeme.written(name));
      }
    }
    return text.toString();
  }

  private static Syntax parseAfresh(Shape shape) {
    SqlGrammar.StatementContext statement = run(shape.sql(), SqlGrammar::root).statement();
    return new StatementBuilder(shape, new Spelling(statement, shape)).build(statement);
  }

  private static <T> T run(String sql, Function<SqlGrammar, T> rule) {
    List<Token> tokens = Tokens.of(sql);
    if (tokens.size() > UNCHECKED_TOKENS) {
      requireRoom((long) ROOM_PER_TOKEN * tokens.size());
    }
    SqlGrammar grammar = new DepthLimitedGrammar(tokens);
    grammar.removeErrorListeners();
    grammar.setTrimParseTree(sql.length() > Shape.LONG_WEIGHT);
    grammar.setErrorHandler(new BailErrorStrategy());
    grammar.getInterpreter().setPredictionMode(PredictionMode.SLL);
    try {
      return rule.apply(grammar);
    } catch (ParseCancellationException e) {
      RecognitionException cause = (RecognitionException) Objects.requireNonNull(e.getCause());
      throw Rejections.explain(tokens, cause.getOffendingToken());
    }
  }

  /** The largest trees take a third of a small heap, which no fixed budget could set aside. */
  private static void requireRoom(long bytes) {
    if (Heap.freeBytes() < bytes) {
      System.gc();
      if (Heap.freeBytes() < bytes) {
        throw new SqlException(
            SqlState.OVERLOADED, "the node has too little free memory for so long a statement");
      }
    }
  }

  /** Fails before the recursive descent can exhaust the stack. */
  private static final class DepthLimitedGrammar extends SqlGrammar {
    private int depth;

    DepthLimitedGrammar(List<Token> tokens) {
      super(new CommonTokenStream(new ListTokenSource(tokens)));
    }

    @Override
    public void enterRule(ParserRuleContext context, int state, int rule) {
      descend();
      super.enterRule(context, state, rule);
    }

    @Override
    public void exitRule() {
      depth--;
      super.exitRule();
    }

    @Override
    public void enterRecursionRule(ParserRuleContext context, int state, int rule, int precedence) {
      descend();
      super.enterRecursionRule(context, state, rule, precedence);
    }

    @Override
    public void unrollRecursionContexts(ParserRuleContext parent) {
      depth--;
      super.unrollRecursionContexts(parent);
    }

    private void descend() {
      if (++depth > Limits.NESTING * RULES_PER_LEVEL) {
        throw Errors.tooDeep();
      }
    }
  }
}
