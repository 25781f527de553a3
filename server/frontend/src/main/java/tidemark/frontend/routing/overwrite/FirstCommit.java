package tidemark.frontend.routing.overwrite;

import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.SqlException;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.routing.text.Traits;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.sql.Shape;
import tidemark.sql.planner.Statements;
import tidemark.sql.syntax.Lexemes;

/** Finds where a text first ends its transaction, so that home can look at the catalog there. */
final class FirstCommit {
  private static final Pattern COMMIT =
      Pattern.compile("(commit|end)( work| transaction)?( and( no)? chain)?|prepare transaction '");

  private FirstCommit() {}

  static Note.Prove proofFor(Text text, long catalogTs) {
    Traits traits = text.traits();
    if (traits.mayHideStatements) {
      return new Note.Prove(catalogTs, text.sql, 0, false);
    }
    for (int i = 0; i < traits.statementEnds.size(); i++) {
      Act course = Acts.courseOf(Lexemes.of(statement(text, i), _ -> {}));
      if (course == Act.Plain.ROLLBACK || (course == Act.Plain.COMMIT && i == 0)) {
        return new Note.Prove(catalogTs, "", 0, course == Act.Plain.COMMIT);
      } else if (course == Act.Plain.COMMIT) {
        int offset = isWellFormedFrom(text, i) ? traits.statementEnds.get(i - 1) : 0;
        return new Note.Prove(catalogTs, text.sql, offset, false);
      }
    }
    return new Note.Prove(catalogTs, text.sql, text.sql.length(), false);
  }

  /** A syntax error anywhere keeps all of a Query from running, so such a one must not be cut. */
  private static boolean isWellFormedFrom(Text text, int first) {
    Traits traits = text.traits();
    return text.sql.length() - traits.statementEnds.get(first - 1) < Shape.LONG_WEIGHT
        && IntStream.range(first, traits.statementEnds.size())
            .allMatch(i -> isWellFormed(statement(text, i)));
  }

  private static boolean isWellFormed(String statement) {
    try {
      String words =
          Lexemes.of(statement).all().stream()
              .map(word -> word.isString() ? "'" : word.keyword())
              .collect(Collectors.joining(" "));
      return COMMIT.matcher(words).matches() || !Statements.simple(statement).isEmpty();
    } catch (SqlException _) {
      return false;
    }
  }

  private static String statement(Text text, int index) {
    return FramedMessage.toText(text.traits().statement(text.sql, index));
  }
}
