package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.routing.text.Harm;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.routing.text.Traits;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.TextSummary;

/** Reads the {@link Act}s of one transaction's texts. */
final class Acts {
  /** It bounds what one text asks of the event loop. */
  private static final int MAX_CHARS = 1 << 20;

  /**
   * Like queries and mutations, these write no row but by the mutations and the calls among their
   * words.
   */
  private static final Set<String> PLAIN = wordsIn("copy declare fetch move");

  private static final Set<String> WRITING_NOTHING =
      wordsIn("set reset show discard deallocate prepare close lock listen unlisten notify");

  /** These write only by what home finds, such as an event trigger or the function of an index. */
  private static final Set<String> LEFT_TO_HOME = wordsIn("analyze comment grant revoke");

  private static final Pattern UPDATE = Pattern.compile("(?i)\\bupdate\\b");
  private static final Pattern LOCKING = Pattern.compile("(?i)\\b(lock|truncate|call)\\b");

  private static final Set<String> DEFINING =
      wordsIn(
          "alter create drop vacuum reindex cluster refresh checkpoint security import reassign");

  /** Without any of these, code that is written out in a statement can only insert. */
  private static final Set<String> OVERWRITING =
      wordsIn("update delete merge truncate execute call view rule trigger cascade");

  private final Set<String> setColumns = new HashSet<>(0);

  private static Set<String> wordsIn(String list) {
    return Set.of(list.split(" "));
  }

  void onTransactionEnd() {
    setColumns.clear();
  }

  static boolean mayUpdate(Text text) {
    return text.traits().writes
        && text.sql.length() <= MAX_CHARS
        && UPDATE.matcher(text.sql).find();
  }

  /** Whether it may lock a table against reads. The site lacks the bodies of most writers. */
  static boolean mayLock(Text text, @Nullable Targets targets) {
    Traits traits = text.traits();
    return (traits.writes
            && !traits.isData
            && text.sql.length() <= MAX_CHARS
            && LOCKING.matcher(text.sql).find())
        || (targets != null
            && Program.writersAmong(traits.routines.stream(), targets).findAny().isPresent());
  }

  /** It spares the commonest reads a look at their words. */
  static boolean mayWrite(Text text, @Nullable Targets targets) {
    Traits traits = text.traits();
    return !traits.hasNoWrite
        || traits.mayHideStatements
        || targets == null
        || targets.hasReactionsToReads()
        || (knowsNothing(targets) && !traits.looksHarmless())
        || traits.routines.stream()
            .anyMatch(name -> Harm.mayBeWriter(name, Layout.definitionsOf(targets)));
  }

  /** So it is while the mirror starts again. */
  private static boolean knowsNothing(Targets targets) {
    return Layout.definitionsOf(targets).schemas().isEmpty();
  }

  /** Whether it commits, or may, though no Sync ends its transaction. */
  static boolean mayCommit(Text text) {
    return text.traits().commits || text.traits().mayHideStatements;
  }

  /**
   * One for each statement.
   *
   * @param first the first of them
   * @param targets null if the site has no catalog
   */
  List<Act> of(Asked first, Operands operands, @Nullable Targets targets) {
    Text text = first.text();
    Traits traits = text.traits();
    if (traits.mayHideStatements) {
      return List.of(Act.Plain.ANYTHING);
    }
    List<Act> acts = new ArrayList<>(1);
    for (int i = 0; i < traits.statementEnds.size(); i++) {
      String sql = traits.statement(text.sql, i);
      boolean isLongRead =
          sql.length() > MAX_CHARS && traits.onlyReads && traits.routines.isEmpty();
      Asked asked = new Asked(first.settings(), text, i, first.statement(), first.bind());
      acts.add(isLongRead ? Act.Plain.NOTHING : of(sql, asked, operands, targets));
    }
    return acts;
  }

  private Act of(String sql, Asked asked, Operands operands, @Nullable Targets targets) {
    if (sql.length() > MAX_CHARS) {
      return Act.Write.UNREADABLE;
    }
    List<SqlException> malformed = new ArrayList<>(0);
    Lexemes words = Lexemes.of(FramedMessage.toText(sql), malformed::add);
    Act course = courseOf(words);
    String verb = words.at(0).keyword();
    if (course != null) {
      // A savepoint's name with Unicode escapes is not decoded.
      boolean isRead = course instanceof Act.Plain || words.all().getLast().isName();
      return isRead ? course : Act.Plain.ANYTHING;
    } else if (WRITING_NOTHING.contains(verb)) {
      return Act.Plain.NOTHING;
    } else if (LEFT_TO_HOME.contains(verb)
        || (verb.equals("explain") && isPlain(words.at(1).keyword()))) {
      return new Act.Harmless(null);
    } else if (targets == null || knowsNothing(targets) || !malformed.isEmpty()) {
      return asked.text().traits().looksHarmless()
          ? new Act.Harmless(asked)
          : unreadable(words, operands);
    }
    boolean isPlain = isPlain(verb);
    if (!isPlain && (!verb.matches("create|drop|do") || mayOverwrite(words, targets))) {
      boolean runsQuery =
          verb.equals("create") && words.has("table") && Words.hasOutsideParentheses(words, "as");
      return DEFINING.contains(verb) && !runsQuery
          ? Act.Write.DEFINITION
          : unreadable(words, operands);
    }
    Mutations own = Mutations.in(words, targets, operands, setColumns);
    if (callsWriter(words, targets)) {
      return unreadable(words, operands);
    }
    List<Overwrite> setOff =
        Aftermath.of(own.changes, isPlain ? List.of() : programsIn(words), targets, setColumns);
    if (own.overwrites.isEmpty() && own.changes.isEmpty() && setOff.isEmpty()) {
      return new Act.Harmless(TextSummary.beginsQuery(verb) ? asked : null);
    }
    return Mutations.isVerb(words.at(0))
        ? new Act.Write(own.overwrites, setOff)
        : new Act.Write(
            List.of(), Stream.concat(own.overwrites.stream(), setOff.stream()).toList());
  }

  private static boolean isPlain(String verb) {
    return TextSummary.beginsQuery(verb)
        || TextSummary.beginsMutation(verb)
        || PLAIN.contains(verb);
  }

  private static Act unreadable(Lexemes words, Operands operands) {
    return Act.Write.of(Overwrite.anythingWith(operands.printsIn(words, null)));
  }

  /**
   * The site will not know a new function when it is called, so its definition counts as a call.
   */
  private static List<Program> programsIn(Lexemes statement) {
    return statement.at(0).is("do") || statement.has("function")
        ? statement.all().stream()
            .filter(Lexeme::isString)
            .map(body -> new Program(body.text()))
            .toList()
        : List.of();
  }

  /** Null unless it begins or ends a transaction, or a part of one. */
  static @Nullable Act courseOf(Lexemes words) {
    String name = words.at(words.size() - 1).text();
    return switch (words.at(0).keyword()) {
      case "begin", "start" -> Act.Plain.BEGIN;
      case "commit", "end" -> Act.Plain.COMMIT;
      case "prepare" -> words.at(1).is("transaction") ? Act.Plain.COMMIT : null;
      case "savepoint" -> new Act.Savepoint(name);
      case "release" -> new Act.Release(name);
      case "rollback", "abort" -> words.has("to") ? new Act.RollBackTo(name) : Act.Plain.ROLLBACK;
      default -> null;
    };
  }

  /** For a definition or a block, whose code is in its strings. */
  private static boolean mayOverwrite(Lexemes statement, Targets targets) {
    // An operator, a cast or an aggregate names its function without calling it.
    if (statement.at(0).is("create") && Program.namesWriter(statement, targets)) {
      return true;
    }
    Stream<Lexemes> bodies =
        statement.all().stream()
            .filter(Lexeme::isString)
            .map(body -> Lexemes.of(body.text(), _ -> {}));
    return Stream.concat(Stream.of(statement), bodies)
        .anyMatch(
            code ->
                OVERWRITING.stream().anyMatch(code::has)
                    || (statement.at(0).is("do") && code.has("insert"))
                    || callsWriter(code, targets));
  }

  /** None of PostgreSQL's own functions writes to a user's table. */
  private static boolean callsWriter(Lexemes code, Targets targets) {
    return Program.writersIn(code, targets).findAny().isPresent();
  }
}
