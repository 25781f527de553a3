package tidemark.gateway.protocol;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.effects.Code;
import tidemark.sql.syntax.Lexer;

/** The statements of a text, and the pieces into which it is cut for its commits to be held. */
final class Script {
  static final String SYNTAX_ERROR = "42601";

  /** A prepared statement's verb is read from so many characters. */
  private static final int MAX_LEADING_CHARS = 16 << 10;

  /** This leaves room for the comment that a framework may add. */
  private static final int MAX_COMMIT_BYTES = 512;

  private static final Pattern PLAIN_BOUNDARY =
      Pattern.compile(
          "(commit|end|rollback|abort)( work| transaction)?( and( no)? chain)?|prepare transaction '"
              + "|(savepoint|release( savepoint)?|rollback( work| transaction)? to( savepoint)?)"
              + " [a-z_\"]\\S*");

  private static final List<String> MUTATIONS = List.of("insert", "update", "delete", "merge");

  /**
   * One statement.
   *
   * @param start where its first word is
   * @param words its first few
   */
  record Statement(int start, Verb verb, List<String> words) {
    private boolean isPlainBoundary() {
      return words.size() < Verb.LEADING_WORDS
          && PLAIN_BOUNDARY.matcher(String.join(" ", words)).matches();
    }
  }

  /** Statements that are sent together. No boundary in it follows a write, or commits one. */
  record Piece(int start, int end, List<Statement> statements) {
    Verb first() {
      return statements.getFirst().verb;
    }

    boolean onlyCommits() {
      return statements.size() == 1 && first() == Verb.COMMIT;
    }

    boolean has(Verb verb) {
      return statements.stream().anyMatch(it -> it.verb == verb);
    }

    boolean mayChangeRows() {
      return statements.stream().anyMatch(it -> it.verb.mayChangeRows());
    }

    boolean hasOnlyWritesFromFirst() {
      return statements.stream()
          .dropWhile(it -> !it.verb.mayChangeRows())
          .skip(1)
          .allMatch(it -> it.verb == Verb.WRITE);
    }

    boolean mayWrite() {
      return statements.stream().anyMatch(it -> it.verb.mayWrite());
    }

    boolean leavesBlock(boolean wasInBlock) {
      boolean isInBlock = wasInBlock;
      for (Statement statement : statements) {
        isInBlock = statement.verb.leavesBlock(isInBlock);
      }
      return isInBlock;
    }
  }

  final String sql;
  private final List<Statement> statements = new ArrayList<>(1);
  private final List<String> leading = new ArrayList<>(Verb.LEADING_WORDS);
  private final Set<String> telling = new HashSet<>(0);
  private int start;
  private int parentheses;

  /** Those of a routine's {@code BEGIN ATOMIC}, and of each {@code CASE} in it. */
  private int openEnds;

  private boolean followsBegin;
  private boolean hasParameter;
  private boolean hasMutation;

  private Script(String sql) {
    this.sql = sql;
  }

  /** For a text whose strings conform to the standard. Null if it cannot be sure of its cuts. */
  static @Nullable Script of(String sql) {
    Script script = new Script(sql);
    try {
      Lexer lexer = new Lexer(sql);
      for (Lexer.Kind kind = next(lexer, sql); kind != Lexer.Kind.END; kind = next(lexer, sql)) {
        script.take(kind, lexer);
      }
    } catch (SqlException _) {
      return null;
    }
    script.endStatement();
    return script;
  }

  /** Whether a request is a short Query with nothing but a commit. */
  static boolean onlyCommits(FramedMessage request) {
    Script script =
        request.type() == 'Q' && request.isLast() && request.bytes().length <= MAX_COMMIT_BYTES
            ? of(FramedMessage.string(request.body()))
            : null;
    return script != null
        && script.statements.size() == 1
        && script.statements.getFirst().verb == Verb.COMMIT;
  }

  /** For the one statement of a Parse. */
  static Verb verbOf(String sql) {
    Script script = new Script(sql.substring(0, Math.min(sql.length(), MAX_LEADING_CHARS)));
    try {
      Lexer lexer = new Lexer(script.sql);
      Lexer.Kind kind;
      while (script.needsMoreForVerb() && (kind = next(lexer, sql)) != Lexer.Kind.END) {
        script.take(kind, lexer);
      }
    } catch (SqlException _) {
      // The words so far will do.
    }
    script.endStatement();
    return script.statements.isEmpty() ? Verb.PROCEDURE : script.statements.getFirst().verb;
  }

  private boolean needsMoreForVerb() {
    return statements.isEmpty()
        && (leading.size() < Verb.LEADING_WORDS
            || leading.getFirst().equals("create")
            || leading.getFirst().equals("set"));
  }

  /** The lexer refuses a few numbers and strings that PostgreSQL takes, and moves on past them. */
  private static Lexer.Kind next(Lexer lexer, String sql) {
    while (true) {
      try {
        return lexer.next();
      } catch (SqlException error) {
        boolean isContinuedString = sql.startsWith("'", lexer.end());
        if (error.is(SYNTAX_ERROR) || (isContinuedString && sql.indexOf('\\') >= 0)) {
          throw error;
        }
      }
    }
  }

  private void take(Lexer.Kind kind, Lexer lexer) {
    if (lexer.isSymbol(';') && parentheses <= 0 && openEnds == 0) {
      endStatement();
      return;
    }
    start = leading.isEmpty() ? lexer.start() : start;
    if (leading.size() < Verb.LEADING_WORDS) {
      leading.add(kind == Lexer.Kind.STRING ? "'" : Code.fold(lexer.source()));
    }
    hasParameter |= kind == Lexer.Kind.PARAMETER;
    parentheses += lexer.isSymbol('(') ? 1 : lexer.isSymbol(')') ? -1 : 0;
    if (kind == Lexer.Kind.WORD) {
      takeWord(lexer);
    }
    followsBegin = lexer.isWord("begin");
  }

  private void takeWord(Lexer lexer) {
    for (String word : Verb.TELLING_WORDS) {
      if (lexer.isWord(word)) {
        telling.add(word);
      }
    }
    for (String word : MUTATIONS) {
      hasMutation |= lexer.isWord(word);
    }
    if (openEnds > 0) {
      openEnds += parentheses > 0 ? 0 : lexer.isWord("case") ? 1 : lexer.isWord("end") ? -1 : 0;
    } else if (followsBegin && lexer.isWord("atomic") && parentheses == 0) {
      openEnds = leading.contains("function") || leading.contains("procedure") ? 1 : 0;
    }
  }

  private void endStatement() {
    if (!leading.isEmpty()) {
      statements.add(new Statement(start, Verb.of(leading, telling), List.copyOf(leading)));
    }
    leading.clear();
    telling.clear();
    parentheses = 0;
  }

  List<Statement> statements() {
    return statements;
  }

  /**
   * Whether it is one statement that is to go as an extended query. One that may need its
   * transaction to itself does so even if it could tell.
   */
  boolean suitsExtendedQuery(boolean mayTellProtocols) {
    return statements.size() == 1
        && switch (statements.getFirst().verb) {
          case DEFINITION -> true;
          case PROCEDURE -> !hasParameter;
          case WRITE, COPY, QUERY -> !hasParameter && !mayTellProtocols;
          default -> false;
        };
  }

  /** Whether PostgreSQL describes its rows before it runs, rather than once it has them all. */
  boolean describesFirst() {
    Statement first = statements.getFirst();
    return switch (first.words.getFirst()) {
      case "(", "select", "table", "values" -> true;
      case "with" -> !hasMutation;
      default -> false;
    };
  }

  List<Piece> pieces() {
    List<Piece> pieces = new ArrayList<>(1);
    int from = 0;
    int offset = 0;
    boolean hasWrite = false;
    for (int i = 0; i < statements.size(); i++) {
      Statement next = statements.get(i);
      if (i > from && (next.verb.commits() || (hasWrite && next.verb.isBoundary()))) {
        pieces.add(new Piece(offset, next.start, statements.subList(from, i)));
        from = i;
        offset = next.start;
        hasWrite = false;
      }
      hasWrite |= next.verb.mayWrite();
    }
    if (!statements.isEmpty()) {
      pieces.add(new Piece(offset, sql.length(), statements.subList(from, statements.size())));
    }
    return pieces;
  }

  /** Whether no piece but the first can have a syntax error. */
  static boolean arePlainAfterFirst(List<Piece> pieces) {
    return pieces.stream()
        .skip(1)
        .flatMap(piece -> piece.statements.stream())
        .allMatch(Statement::isPlainBoundary);
  }
}
