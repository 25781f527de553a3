package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.SqlException;
import tidemark.frontend.routing.text.Harm;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Reaction;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;
import tidemark.sql.syntax.TextSummary;

/** The words of a routine's body, in SQL or PL/pgSQL. */
final class Program {
  /** What a trigger's row goes by, in {@link #assignmentsToRow}. */
  static final String ROW = "new";

  /** The statements that can change rows by other means than a mutation or a function. */
  private static final Set<String> COMMANDS =
      Set.of("execute", "call", "do", "truncate", "copy", "create", "alter", "drop");

  private static final Set<String> BEFORE_TARGETS =
      Set.of(";", "begin", "then", "else", "loop", "into", "strict", "for", "foreach");
  private static final Set<String> AFTER_TARGET = Set.of(":", "=", "[");

  /** An expression of these words and the names of events gives NEW, OLD or no row. */
  private static final Set<String> OF_OWN_ROW =
      Set.of("new old null coalesce case when then else end tg_op in = <> != ( , )".split(" "));

  private static final Lexeme EQUALS = new Lexeme(Lexer.Kind.SYMBOL, "=", "=");

  private final List<SqlException> malformed = new ArrayList<>(0);
  private final Lexemes words;

  Program(String source) {
    words = Lexemes.of(source, malformed::add);
  }

  /** The user's routines that some code calls, and that may write. */
  static Stream<String> writersIn(Lexemes code, Targets targets) {
    return writersAmong(TextSummary.callsIn(code), targets);
  }

  static Stream<String> writersAmong(Stream<String> routines, Targets targets) {
    Definitions definitions = Layout.definitionsOf(targets);
    return routines
        .filter(name -> !Mutations.KEY_MAKERS.contains(name))
        .filter(name -> Harm.mayBeWriter(name, definitions))
        .filter(
            name ->
                !definitions
                    .reactionsOf(name, Reaction.Body.class)
                    .toList()
                    .equals(List.of(Reaction.Body.WRITING_NOTHING)));
  }

  static boolean namesWriter(Lexemes code, Targets targets) {
    Definitions definitions = Layout.definitionsOf(targets);
    return code.all().stream()
        .anyMatch(word -> word.isName() && Harm.mayBeWriter(word.text(), definitions));
  }

  /** False if it may write where its words do not show, or they may mean something else. */
  boolean isReadable() {
    return malformed.isEmpty()
        && words.all().stream().noneMatch(TextSummary::isEscapedName)
        && !words.has("use_variable")
        && IntStream.range(0, words.size()).noneMatch(this::isCommand);
  }

  private boolean isCommand(int at) {
    return COMMANDS.contains(words.at(at).keyword())
        && !words.at(at - 1).is(".")
        && !words.at(at + 1).keyword().matches("nothing|update|[,)=]");
  }

  List<Lexemes> statements() {
    return words.splitAt(";");
  }

  /**
   * What it assigns to {@code NEW} or {@code OLD}, as the items of a {@code SET}. One has no value
   * if that is not known, and no column either if it may be of any.
   */
  List<Lexemes> assignmentsToRow() {
    List<Lexemes> items = new ArrayList<>(0);
    for (int at = 0; at < words.size(); at++) {
      if (words.at(at).is("return") && !isOwnRow(words.until(at + 1, Set.of(";")))) {
        items.add(new Lexemes(List.of(Lexeme.END)));
      } else if (isRow(words.at(at))) {
        int end = words.endOfName(at);
        Lexeme column = end > at ? words.at(at + 2) : Lexeme.END;
        String before = words.at(startOfTargets(at) - 1).keyword();
        if (before.matches("into|strict|for|foreach") || isInDiagnostics(at)) {
          items.add(new Lexemes(List.of(column)));
        } else if (BEFORE_TARGETS.contains(before)
            && AFTER_TARGET.contains(words.at(end + 1).keyword())) {
          items.add(assignment(column, at + 3));
        }
      }
    }
    return items;
  }

  private static boolean isOwnRow(Lexemes value) {
    return value.all().stream()
        .allMatch(
            word ->
                word.isString()
                    ? word.text().matches("INSERT|UPDATE|DELETE")
                    : OF_OWN_ROW.contains(word.keyword()));
  }

  private static boolean isRow(Lexeme word) {
    return word.isName() && (word.text().equals(ROW) || word.text().equals("old"));
  }

  /** The start of the list of dotted names that has an index. */
  private int startOfTargets(int at) {
    int start = at;
    while (words.at(start - 1).keyword().matches("[.,]") && words.at(start - 2).isName()) {
      start -= 2;
    }
    return start;
  }

  private boolean isInDiagnostics(int at) {
    int start = at;
    while (start > 0 && !words.at(start).is(";") && !words.at(start).is("diagnostics")) {
      start--;
    }
    return words.at(start).is("diagnostics");
  }

  /** Either row's column stands for the present value, and a variable of its name does not. */
  private Lexemes assignment(Lexeme column, int afterColumn) {
    int sign = words.at(afterColumn).is(":") ? afterColumn + 1 : afterColumn;
    List<Lexeme> item = new ArrayList<>(List.of(column, EQUALS));
    if (words.at(sign).is("=")) {
      for (Lexeme word : words.until(sign + 1, Set.of(";")).all()) {
        boolean isVariable =
            word.isName() && word.text().equals(column.text()) && !item.getLast().is(".");
        String name = isRow(word) ? ROW : isVariable ? "" : null;
        item.add(name == null ? word : new Lexeme(Lexer.Kind.QUOTED_NAME, name, ""));
      }
    }
    return new Lexemes(item);
  }
}
