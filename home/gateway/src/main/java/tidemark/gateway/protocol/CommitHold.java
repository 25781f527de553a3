package tidemark.gateway.protocol;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.core.SqlException;
import tidemark.gateway.effects.CatalogGraph;
import tidemark.gateway.effects.Code;
import tidemark.gateway.effects.Consequences;
import tidemark.gateway.effects.Effect;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.sql.syntax.Lexer;

/**
 * Says where a group's commit has to wait until PostgreSQL has answered its writes. A write that
 * arrives after it was given up then has no commit behind it. A commit that arrives late holds its
 * rows' locks, so no other write to them can have come first. That needs no clock.
 */
final class CommitHold {
  /** These begin the statements that need no catalog to tell that a block does not hinder them. */
  private static final Set<String> ROW_VERBS =
      Set.of("(", "delete", "execute", "insert", "merge", "select", "update", "values", "with");

  private static final Set<String> PROCEDURE_VERBS = Set.of("call", "do");

  private static final Set<String> BEGIN_VERBS = Set.of("begin", "start");
  private static final Pattern PLAIN_COMMIT =
      Pattern.compile("(commit|end)( work| transaction)?[\\s;]*", Pattern.CASE_INSENSITIVE);

  /** A statement that begins or ends a block is short. */
  private static final int MAX_BOUNDARY_CHARS = 1_000;

  private enum Boundary {
    BEGIN,
    COMMIT,
    ROLLBACK
  }

  private final Map<String, Boundary> boundaries = new HashMap<>(0);
  private final Map<String, FramedMessage> reports = new LinkedHashMap<>(0);
  private Map<String, String> reportedBefore = Map.of();
  private boolean isInBlock;

  /** What a Query or a FunctionCall is made of. */
  enum Kind {
    ROWS,
    /** In a block it would fail if it came to commit. */
    PROCEDURE,
    OTHER
  }

  static Kind kindOf(String sql) {
    Kind kind = Kind.ROWS;
    try {
      Lexer lexer = new Lexer(sql);
      boolean isFirst = true;
      while (lexer.next() != Lexer.Kind.END) {
        if (isFirst && !lexer.isSymbol(';')) {
          String verb = Code.fold(lexer.source());
          if (PROCEDURE_VERBS.contains(verb)) {
            kind = Kind.PROCEDURE;
          } else if (!ROW_VERBS.contains(verb)) {
            return Kind.OTHER;
          }
        }
        isFirst = lexer.isSymbol(';');
      }
      return kind;
    } catch (SqlException _) {
      return Kind.OTHER;
    }
  }

  /**
   * Where a Query's last statement starts, if that commits a block in which all the others have
   * run. It gives 0 otherwise.
   */
  static int offsetOfOwnCommit(String sql, boolean startsInBlock) {
    try {
      Lexer lexer = new Lexer(sql);
      boolean isInBlock = startsInBlock;
      boolean hasRun = false;
      boolean isFirst = true;
      while (lexer.next() != Lexer.Kind.END) {
        if (isFirst && !lexer.isSymbol(';')) {
          String verb = Code.fold(lexer.source());
          if (!isInBlock && BEGIN_VERBS.contains(verb)) {
            isInBlock = true;
          } else if (isInBlock && (ROW_VERBS.contains(verb) || PROCEDURE_VERBS.contains(verb))) {
            hasRun = true;
          } else {
            boolean commits = PLAIN_COMMIT.matcher(sql.substring(lexer.start())).matches();
            return hasRun && commits ? lexer.start() : 0;
          }
        }
        isFirst = lexer.isSymbol(';');
      }
      return 0;
    } catch (SqlException _) {
      return 0;
    }
  }

  /** Whether it may write, and names nothing that could tell a block of ours. */
  static boolean needsBlock(Code code, CatalogGraph graph) {
    if (Set.of().equals(graph.consequencesOf(code).written())) {
      return false;
    }
    Consequences spelled = graph.spelledConsequencesOf(code);
    return !spelled.has(Effect.TIMES_STATEMENT) && !spelled.has(Effect.DEFERS_TRIGGER);
  }

  static boolean mayCommitByItself(Code code, CatalogGraph graph) {
    Consequences spelled = graph.spelledConsequencesOf(code);
    return spelled.has(Effect.ENDS_TRANSACTION) || spelled.has(Effect.RUNS_UNREAD_CODE);
  }

  void onPrepare(Note.Prepare prepare) {
    ByteBuffer body = ByteBuffer.wrap(prepare.parse()).position(FramedMessage.HEADER_BYTES);
    String name = FramedMessage.string(body);
    String verb = body.remaining() > MAX_BOUNDARY_CHARS ? "" : verbOf(FramedMessage.string(body));
    switch (verb) {
      case "begin", "start" -> boundaries.put(name, Boundary.BEGIN);
      case "commit", "end", "prepare" -> boundaries.put(name, Boundary.COMMIT);
      case "rollback", "abort" -> boundaries.put(name, Boundary.ROLLBACK);
      default -> boundaries.remove(name);
    }
  }

  private static String verbOf(String sql) {
    try {
      Lexer lexer = new Lexer(sql);
      return lexer.next() == Lexer.Kind.END ? "" : Code.fold(lexer.source());
    } catch (SqlException _) {
      return "";
    }
  }

  /** Takes each message of an extended query. It errs towards yes. */
  boolean commits(FramedMessage message) {
    if (message.type() != 'B' || boundaries.isEmpty()) {
      return message.type() == 'S' && !isInBlock;
    }
    ByteBuffer body = message.body();
    FramedMessage.string(body);
    Boundary boundary = boundaries.get(FramedMessage.string(body));
    isInBlock = boundary == null ? isInBlock : boundary == Boundary.BEGIN;
    return boundary == Boundary.COMMIT;
  }

  /** Takes the settings that PostgreSQL had reported before a block of ours. */
  void onBlock(Map<String, String> reported) {
    reportedBefore = Map.copyOf(reported);
  }

  /** Without that block, no setting would be reported that lasts only until the commit. */
  void onReport(FramedMessage report) {
    ByteBuffer body = report.body();
    String name = FramedMessage.string(body);
    if (FramedMessage.string(body).equals(reportedBefore.get(name))) {
      reports.remove(name);
    } else {
      reports.put(name, report);
    }
  }

  /** Gives those of the settings that have outlasted the block. */
  List<FramedMessage> takeReports() {
    List<FramedMessage> lasting = List.copyOf(reports.values());
    reports.clear();
    return lasting;
  }

  void onStatus(char status) {
    isInBlock = status != 'I';
  }

  /** The site says what a name stands for in each group that uses it. */
  void onGroupEnd(char status) {
    boundaries.clear();
    onStatus(status);
  }
}
