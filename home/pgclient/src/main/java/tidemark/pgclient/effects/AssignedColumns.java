package tidemark.pgclient.effects;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.sql.syntax.Lexemes;

/** Finds the columns that an update sets. It errs wide. */
final class AssignedColumns {
  private AssignedColumns() {}

  /**
   * Null if they may be any. Later clauses are read as if the list went on, so that nothing rests
   * on where it ends.
   *
   * @param rest all of the statement that follows its {@code SET}
   */
  static @Nullable Set<String> in(Lexemes rest) {
    if (!mayAssign(rest)
        || rest.all().stream().anyMatch(word -> word.text().equals(Code.ANY_NAME))) {
      return null;
    }
    Set<String> columns = new HashSet<>();
    for (Lexemes item : rest.splitAt(",")) {
      if (mayAssign(item)) {
        List<Lexemes> targets = item.at(0).is("(") ? item.argumentsOf(-1) : List.of(item);
        targets.forEach(target -> columns.add(target.at(0).text()));
      }
    }
    return columns;
  }

  private static boolean mayAssign(Lexemes item) {
    return item.at(0).is("(") || (item.at(0).isName() && item.at(1).keyword().matches("[=.\\[]"));
  }
}
