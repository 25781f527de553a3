package tidemark.pgclient.effects;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tidemark.core.SqlException;
import tidemark.pgclient.effects.Code.Use;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;
import tidemark.sql.syntax.TextSummary;
import tidemark.sql.syntax.TextSummary.Deed;

/**
 * Reads SQL or PL/pgSQL as {@link Code}. Any word counts as a relation that is read, and any before
 * a parenthesis or after a dot as a call. A word that can write or set must stand in one of a few
 * known forms, which show what it touches. In any other, it counts as touching everything.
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

  private static final Set<String> BEFORE_STATEMENT = words("; begin then else loop");
  private static final Set<String> AFTER_VARIABLE = words(": = . [ ; , ) end when else");
  private static final Set<String> AFTER_COMPUTED_SQL = words("; into using loop");

  private static final Set<String> AFTER_INSERTED =
      words("( as default overriding select values with");
  private static final Set<String> AFTER_ROWS = words("; ) returning");
  private static final Set<String> OF_TRIGGER = words("function procedure");
  private static final Set<String> COMMON_SYMBOLS =
      words("( ) [ ] , . : :: + - * / % = <> != < <= > >= ||");
  private static final Set<String> TEXT_TYPES = words("text varchar");

  /** Stands for a string whose value is not known. */
  private static final String OBSCURE = "\\";

  /** All that PostgreSQL can take for punctuation or an operator. */
  private static final Pattern SYMBOL = Pattern.compile("[-+*/<>=~!@#%^&|`?(),.;:\\[\\]]+");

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

  /** Where a table stands before its list of columns, which is no call. */
  private int lastTarget = -1;

  private boolean isInDefinition;
  private boolean targetsEveryName;

  private TextScan(String text, boolean isProgram, int depth, Code code) {
    this.code = code;
    this.isProgram = isProgram;
    this.depth = depth;
    boolean isReadable = depth <= MAX_DEPTH && text.length() <= Statement.MAX_CHARS;
    giveUpIf(!isReadable);
    // Only a backslash can make the lexer lose track of the quotes.
    Consumer<SqlException> onMalformed = _ -> giveUpIf(text.indexOf('\\') >= 0);
    Lexemes written = Lexemes.of(isReadable ? text : "", onMalformed);
    tokens = new Lexemes(written.all().stream().map(TextScan::withoutUnicodeEscapes).toList());
  }

  /** Such a name may be any, and such a string is as obscure as one with a backslash. */
  private static Lexeme withoutUnicodeEscapes(Lexeme lexeme) {
    if (TextSummary.isEscapedName(lexeme)) {
      return new Lexeme(Lexer.Kind.QUOTED_NAME, Code.ANY_NAME, "");
    }
    return lexeme.keyword().regionMatches(true, 0, "u&'", 0, 3)
        ? new Lexeme(Lexer.Kind.STRING, OBSCURE, "")
        : lexeme;
  }

  static Code ofStatements(String sql) {
    Code code = new Code();
    TextScan scan = new TextScan(sql, false, 0, code);
    scan.run();
    code.onlyWrites =
        TextSummary.beginsMutation(scan.tokens.at(0).keyword()) && !scan.tokens.has("returning");
    return code;
  }

  /** The body of a routine. */
  static Code ofSource(String source, boolean isProgram) {
    Code code = new Code();
    TextScan scan = new TextScan(source, isProgram, 1, code);

    scan.run();
    code.forgoParameters();
    if (isProgram) {
      Declarations declared = new Declarations(scan.tokens);
      scan.addIf(!declared.usersTypes.isEmpty(), Effect.FIXES_TYPES);
      code.typeNames.addAll(declared.usersTypes);
      declared.roots.forEach(root -> code.use(Use.DECLARE, root));
    }
    // Which statements its callers have prepared is not known here.
    scan.giveUpIf(code.has(Effect.RUNS_PREPARED));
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
        isInDefinition = false;
      } else if (token.kind() == Lexer.Kind.SYMBOL) {
        // PostgreSQL may take it for white space, or for a part of a string.
        giveUpIf(!SYMBOL.matcher(token.text()).matches());
        addIf(!COMMON_SYMBOLS.contains(token.text()), Effect.USES_RARE_OPERATOR);
      }
    }
    for (Lexeme token : targetsEveryName ? tokens.all() : List.<Lexeme>of()) {
      if (token.isName()) {
        code.use(Use.INSERT, token.text());
        code.use(Use.CHANGE, token.text());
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
        code.effects.addAll(Set.of(Effect.RELEASES, Effect.RESETS));
      }
      case "declare" -> addIf(statement.has("hold"), Effect.HOLDS);
      case "listen", "prepare" -> code.effects.add(Effect.HOLDS);
      case "close", "deallocate", "unlisten" -> code.effects.add(Effect.RELEASES);
      case "load" -> code.effects.add(Effect.HIDES_STATE);
      case "lock" -> code.effects.add(Effect.LOCKS);
      case "notify" -> code.effects.add(Effect.ACTS);
      case "execute" -> {}
      case "copy" -> {
        addIf(statement.has("program"), Effect.WRITES_ANYTHING);
        if (!statement.at(1).is("(") && statement.has("from")) {
          lastTarget = tokens.endOfName(at + (statement.at(1).is("binary") ? 2 : 1));
          takeTarget(lastTarget, Use.INSERT);
        }
      }
      default -> takeDefinition(statement);
    }
  }

  private void takeSet(Lexemes statement) {
    SetCommand command = SetCommand.of(statement);
    if (command == null) {
      code.addUnreadable();
    } else if (command.setting() != null) {
      set(command.setting(), command.isLocal());
      boolean resets = statement.at(0).is("reset") || statement.has("default");
      addIf(resets && command.setting().matches("(?i)all|.*\\..*"), Effect.RESETS);
    } else {
      addIf(depth > 0, Effect.SETS_FOR_CALLER);
    }
  }

  private void set(String name, boolean isLocal) {
    String folded = Code.fold(name);
    // The site sets these itself, and says when a client does.
    if (!folded.startsWith("tidemark.")) {
      code.set(folded, isLocal);
    } else {
      addIf(depth > 0, Effect.SETS_FOR_CALLER);
    }
    addIf(
        depth > 0 && folded.equals("tidemark.max_staleness"),
        isLocal ? Effect.SETS_LOCALLY : Effect.SETS_STALENESS);
  }

  /** What it defines may be run and gone again before the catalog is next read. */
  private void takeDefinition(Lexemes statement) {
    define();
    isInDefinition = true;
    addIf(statement.at(0).is("truncate") && statement.has("cascade"), Effect.NAMES_ANY_RELATION);
    boolean isDo = statement.at(0).is("do");
    if (isDo || statement.has("function") || statement.has("procedure")) {
      boolean isSql = false;
      for (int at = 0; at < statement.size(); at++) {
        if (statement.at(at).is("language")) {
          String language = statement.at(at + 1).text();
          isSql = language.equals("sql");
          giveUpIf(isDo && !language.equals("plpgsql"));
        }
      }
      for (int at = 0; at < statement.size(); at++) {
        if (statement.at(at).isString()) {
          String body = statement.at(at).text();
          takeNested(body, !isSql, /* isRun= */ isDo);
          boolean goesOn = statement.at(at + 1).isString();
          giveUpIf(goesOn || body.equals(Code.ANY_NAME));
        }
      }
    }
  }

  /** It may write anywhere, and set off the code of any relation that the text names. */
  private void define() {
    targetsEveryName = true;
    code.effects.addAll(Set.of(Effect.WRITES_ANYTHING, Effect.HOLDS, Effect.CHANGES_SETTINGS));
    code.use(Use.CALL, CatalogGraph.ON_DEFINITION);
  }

  /**
   * @param isRun otherwise it is only defined, and the catalog shows what a call of it does
   */
  private void takeNested(String text, boolean isNestedProgram, boolean isRun) {
    Code nested = new Code();
    TextScan scan = new TextScan(text, isNestedProgram, depth + 1, nested);
    scan.run();
    scan.giveUpIf(text.indexOf('\\') >= 0 && !isNestedProgram);
    nested.forgoParameters();
    if (!isRun) {
      nested.effects.remove(Effect.KEEPS_UNREAD_STATE);
    }
    code.add(nested);
  }

  private void takeName(int at) {
    String name = tokens.at(at).text();
    code.use(Use.READ, name);
    addIf(name.startsWith("pg_") && !name.equals("pg_catalog"), Effect.NEEDS_OWN_TRANSACTION);
    int next = at + (tokens.at(at + 1).is("uescape") ? 3 : 1);
    boolean isCalled = tokens.at(next).is("(") && at != lastTarget;
    boolean isQualified = tokens.at(at - 1).is(".");
    if (isCalled || (isQualified && !name.equals(Code.ANY_NAME))) {
      code.use(Use.CALL, name);
      if (!isCalled) {
        code.use(Use.FIELD, name);
      }
    }

    if (isCalled
        && name.equals("set_config")
        && (!isQualified || tokens.at(at - 2).text().matches("pg_catalog|\\?"))) {
      takeSetConfig(tokens.argumentsOf(at));
    } else if (isCalled && name.equals("current_setting") && !tokens.at(at + 2).is(")")) {
      code.read(literalIn(tokens.until(at + 2, Set.of(","))));
    } else if (tokens.at(at).is("show") && tokens.at(at + 1).isName()) {
      code.read(SetCommand.nameAt(tokens, at + 1));
    }
  }

  /** For PostgreSQL's own. The graph knows any other routine of that name. */
  private void takeSetConfig(List<Lexemes> arguments) {
    if (arguments.size() != 3) {
      return;
    }
    Lexemes name = arguments.getFirst();
    Lexemes scope = arguments.getLast();
    boolean isLocal =
        scope.size() == 1
            && (scope.at(0).is("true")
                || (scope.at(0).isString() && scope.at(0).text().matches("true|t")));
    addIf(arguments.get(1).has("null"), Effect.RESETS);
    Lexeme first = name.at(0);
    if (isAlone(name) && first.kind() == Lexer.Kind.PARAMETER && first.text().length() < 7) {
      code.nameParameters.add(
          new Code.NameParameter(Integer.parseInt(first.text().substring(1)), isLocal));
    } else {
      set(literalIn(name), isLocal);
    }
  }

  static boolean isAlone(Lexemes argument) {
    return argument.size() == 1
        || (argument.size() == 3
            && argument.at(1).is("::")
            && TEXT_TYPES.contains(argument.at(2).keyword()));
  }

  private static String literalIn(Lexemes argument) {
    Lexeme first = argument.at(0);
    return isAlone(argument) && first.isString() && first.text().indexOf('\\') < 0
        ? first.text()
        : Code.ANY_NAME;
  }

  private void takeKeyword(int at) {
    String before = tokens.at(at - 1).keyword();
    String keyword = tokens.at(at).keyword();
    Deed deed = TextSummary.deedOf(before, keyword);
    switch (keyword) {
      case "into" -> takeInto(at, before, deed);
      case "from" -> {
        if (before.equals("delete")) {
          takeTarget(targetFrom(at + 1), Use.CHANGE);
        }
      }
      case "update" -> takeUpdate(at, before, deed);
      case "open", "cursor" -> addIf(depth > 0, Effect.OPENS_CURSOR);
      case "share" -> addIf(deed == Deed.LOCKS_FOR_SHARE, Effect.LOCKS);
      case "default" -> targets.forEach(target -> code.use(Use.INSERT, target));
      // It may follow EXPLAIN.
      case "create" -> define();
      case "execute" -> takeExecute(at);
      case "commit", "rollback" -> addIf(isProgram, Effect.ENDS_TRANSACTION);
      case "exception" -> addIf(tokens.at(at + 1).is("when"), Effect.NOTICES_TIMEOUT);
      default -> addIf(OF_STATE.contains(keyword), Effect.READS_STATE);
    }
  }

  private void takeUpdate(int at, String before, Deed deed) {
    int target = targetFrom(at + 1);
    boolean isStatement = tokens.at(target).isName() && leadsTo(target, "set");
    if (isStatement) {
      targets.add(tokens.at(target).text());
      int set = target + 1;
      while (!tokens.at(set).is("set")) {
        set++;
      }
      takeAssignments(tokens.at(target).text(), set + 1);
    }
    if (tokens.at(at + 1).is("set") && (before.equals("do") || before.equals("then"))) {
      targets.forEach(earlier -> takeAssignments(earlier, at + 2));
    } else if (deed == Deed.LOCKS_FOR_UPDATE) {
      code.effects.add(Effect.LOCKS);
    } else if (!isStatement && !before.equals(".")) {
      define();
    }
  }

  private void takeAssignments(String table, int start) {
    Set<String> columns = AssignedColumns.in(tokens.until(start, Set.of(";")));
    code.use(columns == null ? Use.CHANGE : Use.UPDATE, table);
    if (columns != null) {
      columns.forEach(column -> code.use(Use.ASSIGN, Code.columnOf(table, column)));
    }
  }

  private void takeInto(int at, String before, Deed deed) {
    int target = targetFrom(at + 1);
    if (before.equals("insert") && AFTER_INSERTED.contains(tokens.at(target + 1).keyword())) {
      lastTarget = target;
      takeTarget(target, Use.INSERT);
      code.mayInsertFewer |= !onlyListsRows(target + 1);
    } else if (before.equals("merge") && leadsTo(target, "using")) {
      code.mayInsertFewer = true;
      takeTarget(target, Use.INSERT);
      takeTarget(target, Use.CHANGE);
    } else if (!isProgram || deed == Deed.MUTATES) {
      define();
    }
  }

  /** Whether the rest of an insert is its columns, its values and what it returns. */
  private boolean onlyListsRows(int start) {
    int at = afterParentheses(start);
    at += tokens.at(at).is("default") ? 1 : 0;
    if (!tokens.at(at).is("values")) {
      return false;
    }
    do {
      at = afterParentheses(at + 1);
    } while (tokens.at(at).is(","));
    return at >= tokens.size() || AFTER_ROWS.contains(tokens.at(at).keyword());
  }

  private int afterParentheses(int at) {
    return tokens.at(at).is("(") ? at + 2 + tokens.until(at + 1, Set.of()).size() : at;
  }

  /** Where the name of a table ends. */
  private int targetFrom(int start) {
    int at = start;
    if (tokens.at(at).is("only")) {
      at += tokens.at(at + 1).is("(") ? 2 : 1;
    }
    return tokens.endOfName(at);
  }

  /** Whether no more than an alias stands between a table and a keyword. */
  private boolean leadsTo(int target, String keyword) {
    int at = target + 1;
    at += tokens.at(at).is(")") || tokens.at(at).is("*") ? 1 : 0;
    at += tokens.at(at).is("as") ? 1 : 0;
    return tokens.at(at).is(keyword) || (tokens.at(at).isName() && tokens.at(at + 1).is(keyword));
  }

  private void takeTarget(int at, Use use) {
    if (tokens.at(at).isName()) {
      targets.add(tokens.at(at).text());
      code.use(use, tokens.at(at).text());
    } else {
      define();
    }
  }

  private void takeExecute(int at) {
    String next = tokens.at(at + 1).keyword();
    boolean namesTriggersRoutine =
        isInDefinition
            && OF_TRIGGER.contains(next)
            && tokens.at(tokens.endOfName(at + 2) + 1).is("(");
    if (next.equals("on") || namesTriggersRoutine) {
      return;
    }
    if (isProgram) {
      takeComputed(at);
    } else {
      code.effects.add(Effect.RUNS_PREPARED);
    }
  }

  private void takeComputed(int at) {
    ComputedSql sql = ComputedSql.of(tokens.until(at + 1, AFTER_COMPUTED_SQL));
    giveUpIf(!sql.isWhole());
    takeNested(sql.text(), false, /* isRun= */ true);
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

  private void giveUpIf(boolean condition) {
    if (condition) {
      code.addUnreadable();
    }
  }

  private void addIf(boolean condition, Effect effect) {
    if (condition) {
      code.effects.add(effect);
    }
  }
}
