package tidemark.pool.effects;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tidemark.core.SqlException;
import tidemark.pool.effects.Code.Use;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/**
 * Reads SQL or PL/pgSQL as {@link Code}. It knows no grammar beyond how statements begin, so any
 * word counts as a relation that is read, and any before a parenthesis or after a dot as a call.
 */
final class TextScan {
  private static final int MAX_DEPTH = 4;
  private static final int MAX_SEARCHED_CHARS = 2_000;

  /** What these do shows in the rest of their words. */
  private static final Set<String> TRANSPARENT =
      words(
          "; ( abort begin call delete end explain fetch insert merge move release"
              + " return savepoint select show start table update values with");

  /** In PL/pgSQL any other word may begin an assignment, or one of its own statements. */
  private static final Set<String> COMMANDS =
      words(
          "alter analyse analyze cluster comment copy create deallocate discard do drop grant import"
              + " listen load lock notify prepare reassign refresh reindex reset revoke security set"
              + " truncate unlisten");

  private static final Set<String> MUTATIONS = words("insert update delete merge");
  private static final Set<String> BEFORE_STATEMENT = words("; begin then else loop");
  private static final Set<String> AFTER_VARIABLE = words(": = . [ ; , ) end when else");
  private static final Set<String> AFTER_COMPUTED_SQL = words("; into using loop");
  private static final Set<String> BEFORE_LOCKING = words("for key on");
  private static final Set<String> NOT_EXECUTED = words("function procedure on");
  private static final Set<String> OF_STATE =
      words(
          "current_date current_role current_schema current_time current_timestamp current_user"
              + " localtime localtimestamp session_user show user");

  private static final Pattern DOTTED_NAME =
      Pattern.compile("(?U)(?<!\\w)[\\w&&\\D]\\w{0,62}+(?:\\.[\\w&&\\D]\\w{0,62}+){1,4}");
  private static final Pattern TIME_WORD = Pattern.compile("(?i)now|today|tomorrow|yesterday|\\\\");

  private final Code code;
  private final Lexemes tokens;
  private final boolean isProgram;
  private final int depth;

  /** Those of the statement that is being read. */
  private final List<String> targets = new ArrayList<>();

  private int lastTarget = -1;

  private TextScan(String text, boolean isProgram, int depth, Code code) {
    this.code = code;
    this.isProgram = isProgram;
    this.depth = depth;
    boolean isReadable = depth <= MAX_DEPTH && text.length() <= Statement.MAX_CHARS;
    if (!isReadable) {
      code.effects.add(Effect.RUNS_UNREAD_CODE);
    }
    // Only a backslash can make the lexer lose track of the quotes.
    Consumer<SqlException> onMalformed =
        _ -> addIf(text.indexOf('\\') >= 0, Effect.RUNS_UNREAD_CODE);
    tokens = Lexemes.of(isReadable ? text : "", onMalformed);
    tokens.all().replaceAll(TextScan::withoutUnicodeEscapes);
  }

  /** Such a name may be any, and such a string is as obscure as one with a backslash. */
  private static Lexeme withoutUnicodeEscapes(Lexeme lexeme) {
    if (lexeme.keyword().regionMatches(true, 0, "u&\"", 0, 3)) {
      return new Lexeme(Lexer.Kind.QUOTED_NAME, Code.ANY_NAME, "");
    }
    return lexeme.keyword().regionMatches(true, 0, "u&'", 0, 3)
        ? new Lexeme(Lexer.Kind.STRING, "\\", "")
        : lexeme;
  }

  static Code ofStatements(String sql) {
    Code code = new Code();
    TextScan scan = new TextScan(sql, false, 0, code);
    scan.run();
    code.onlyWrites =
        MUTATIONS.contains(scan.tokens.at(0).keyword()) && !scan.tokens.has("returning");
    return code;
  }

  /** The body of a routine. */
  static Code ofSource(String source, boolean isProgram) {
    Code code = new Code();
    new TextScan(source, isProgram, 1, code).run();
    code.forgoParameters();
    return code;
  }

  private static Set<String> words(String list) {
    return Set.of(list.split(" "));
  }

  private void run() {
    for (int at = 0; at < tokens.size(); at++) {
      if (beginsStatement(at)) {
        takeCommand(at);
      }
      Lexeme token = tokens.at(at);
      if (token.isName()) {
        takeName(at);
        takeKeyword(at);
      } else if (token.isString()) {
        takeString(token.text());
      } else if (token.is(";")) {
        targets.clear();
      }
    }
  }

  private boolean beginsStatement(int at) {
    if (!isProgram) {
      return at == 0 || tokens.at(at - 1).is(";");
    }
    return BEFORE_STATEMENT.contains(tokens.at(at - 1).keyword())
        && COMMANDS.contains(tokens.at(at).keyword())
        && !AFTER_VARIABLE.contains(tokens.at(at + 1).keyword());
  }

  private void takeCommand(int at) {
    String verb = tokens.at(at).keyword();
    if (TRANSPARENT.contains(verb)) {
      return;
    }
    Lexemes statement = tokens.until(at, Set.of(";"));
    switch (verb) {
      case "commit", "rollback" -> addIf(statement.has("prepared"), Effect.WRITES_ANYTHING);
      case "set", "reset" -> takeSet(statement);
      case "discard" -> {
        code.set("all", false);
        code.effects.add(Effect.RELEASES);
      }
      case "declare" -> addIf(statement.has("hold"), Effect.HOLDS);
      case "listen", "prepare" -> code.effects.add(Effect.HOLDS);
      case "close", "deallocate", "unlisten" -> code.effects.add(Effect.RELEASES);
      case "load" -> code.effects.add(Effect.HIDES_STATE);
      case "lock" -> code.effects.add(Effect.LOCKS);
      case "notify" -> code.effects.add(Effect.ACTS);
      case "execute" -> {}
      case "copy" -> {
        if (!statement.at(1).is("(") && statement.has("from")) {
          takeTarget(at + (statement.at(1).is("binary") ? 2 : 1), Use.INSERT);
        }
      }
      case "truncate" -> {
        takeDefinition(statement);
        statement.all().stream()
            .filter(Lexeme::isName)
            .forEach(it -> code.use(Use.WRITE, it.text()));
      }
      default -> takeDefinition(statement);
    }
  }

  private void takeSet(Lexemes statement) {
    String scope = statement.at(1).keyword();
    if (scope.equals("transaction") || scope.equals("constraints")) {
      return;
    }
    boolean hasScope =
        (scope.equals("local") || scope.equals("session")) && statement.at(2).isName();
    int start = hasScope ? 2 : 1;
    int end = statement.endOfName(start);
    StringBuilder name = new StringBuilder();
    for (int at = start; at <= end; at++) {
      name.append(statement.at(at).text());
    }
    boolean goesOn = statement.at(end + 1).text().equals(Code.ANY_NAME);
    set(goesOn ? Code.ANY_NAME : name.toString(), hasScope && scope.equals("local"));
  }

  private void set(String name, boolean isLocal) {
    String folded = Code.fold(name);
    // The site sets these itself, and says when a client does.
    if (!folded.startsWith("tidemark.")) {
      code.set(folded, isLocal);
    }
  }

  /** What it defines may be run and gone again before the catalog is next read. */
  private void takeDefinition(Lexemes statement) {
    define();
    boolean isDo = statement.at(0).is("do");
    if (isDo || statement.has("function") || statement.has("procedure")) {
      boolean isSql = false;
      for (int at = 0; at < statement.size(); at++) {
        if (statement.at(at).is("language")) {
          String language = statement.at(at + 1).text();
          isSql = language.equals("sql");
          addIf(isDo && !language.equals("plpgsql"), Effect.RUNS_UNREAD_CODE);
        }
      }
      for (Lexeme token : statement.all()) {
        if (token.isString()) {
          takeNested(token.text(), !isSql);
        }
      }
    }
  }

  private void define() {
    code.effects.addAll(Set.of(Effect.WRITES_ANYTHING, Effect.HOLDS, Effect.CHANGES_SETTINGS));
    code.use(Use.CALL, CatalogGraph.ON_DEFINITION);
  }

  private void takeNested(String text, boolean isNestedProgram) {
    Code nested = new Code();
    new TextScan(text, isNestedProgram, depth + 1, nested).run();
    nested.forgoParameters();
    code.add(nested);
    addIf(text.indexOf('\\') >= 0 && !isNestedProgram, Effect.RUNS_UNREAD_CODE);
  }

  private void takeName(int at) {
    String name = tokens.at(at).text();
    code.use(Use.READ, name);
    addIf(name.startsWith("pg_") && !name.equals("pg_catalog"), Effect.NEEDS_OWN_TRANSACTION);
    boolean isCalled = tokens.at(at + 1).is("(") && at != lastTarget;
    if (isCalled && name.equals("set_config")) {
      takeSetConfig(tokens.argumentsOf(at));
    } else if (isCalled || (tokens.at(at - 1).is(".") && !name.equals(Code.ANY_NAME))) {
      code.use(Use.CALL, name);
    }
  }

  private void takeSetConfig(List<Lexemes> arguments) {
    if (arguments.size() != 3) {
      return;
    }
    Lexemes name = arguments.getFirst();
    Lexemes scope = arguments.getLast();
    boolean isLocal = scope.size() == 1 && scope.at(0).text().matches("true|t");
    boolean isAlone = name.size() == 1 || (name.size() == 3 && name.at(1).is("::"));
    Lexeme first = name.at(0);
    if (isAlone && first.kind() == Lexer.Kind.PARAMETER && first.text().length() < 7) {
      code.nameParameters.add(
          new Code.NameParameter(Integer.parseInt(first.text().substring(1)), isLocal));
    } else {
      boolean isLiteral = isAlone && first.isString() && first.text().indexOf('\\') < 0;
      set(isLiteral ? first.text() : Code.ANY_NAME, isLocal);
    }
  }

  private void takeKeyword(int at) {
    String before = tokens.at(at - 1).keyword();
    String keyword = tokens.at(at).keyword();
    switch (keyword) {
      case "into" -> takeInto(at, before);
      case "from" -> {
        if (before.equals("delete")) {
          takeTarget(at + 1, Use.CHANGE);
        }
      }
      case "update" -> {
        if (before.equals("do")) {
          targets.forEach(target -> code.use(Use.CHANGE, target));
        } else if (BEFORE_LOCKING.contains(before)) {
          code.effects.add(Effect.LOCKS);
        } else if (!tokens.at(at + 1).is("set")) {
          takeTarget(at + 1, Use.CHANGE);
        }
      }
      case "share" -> addIf(BEFORE_LOCKING.contains(before), Effect.LOCKS);
      case "default" -> targets.forEach(target -> code.use(Use.INSERT, target));
      // It may follow EXPLAIN.
      case "create" -> define();
      case "execute" -> takeExecute(at);
      default -> addIf(OF_STATE.contains(keyword), Effect.READS_STATE);
    }
  }

  private void takeInto(int at, String before) {
    if (before.equals("insert") || before.equals("merge")) {
      takeTarget(at + 1, Use.INSERT);
      if (before.equals("merge")) {
        takeTarget(at + 1, Use.CHANGE);
      }
    } else if (!isProgram) {
      define();
    }
  }

  private void takeTarget(int start, Use use) {
    int at = tokens.at(start).is("only") ? start + 1 : start;
    at = tokens.endOfName(tokens.at(at).is("(") ? at + 1 : at);
    if (tokens.at(at).isName()) {
      lastTarget = at;
      targets.add(tokens.at(at).text());
      code.use(use, tokens.at(at).text());
    }
  }

  private void takeExecute(int at) {
    if (NOT_EXECUTED.contains(tokens.at(at + 1).keyword())) {
      return;
    }
    if (isProgram) {
      ComputedSql sql = ComputedSql.of(tokens.until(at + 1, AFTER_COMPUTED_SQL));
      addIf(!sql.isWhole(), Effect.RUNS_UNREAD_CODE);
      takeNested(sql.text(), false);
    } else {
      code.effects.add(Effect.RUNS_PREPARED);
    }
  }

  private void takeString(String value) {
    if (value.length() > MAX_SEARCHED_CHARS) {
      code.mayFixTime = true;
      return;
    }
    code.mayFixTime |= TIME_WORD.matcher(value).find();
    if (value.indexOf('.') > 0) {
      notePossibleSettings(value, code);
    }
  }

  static void notePossibleSettings(String text, Code code) {
    DOTTED_NAME
        .matcher(text)
        .results()
        .forEach(found -> code.possibleSettings.add(Code.fold(found.group())));
  }

  private void addIf(boolean condition, Effect effect) {
    if (condition) {
      code.effects.add(effect);
    }
  }
}
