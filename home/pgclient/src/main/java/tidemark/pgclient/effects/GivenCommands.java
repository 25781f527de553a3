package tidemark.pgclient.effects;

import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.pgclient.effects.Code.Name;
import tidemark.pgclient.effects.Code.Use;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/** Reads the commands that a statement hands to routines which run their argument as it is. */
final class GivenCommands {
  /** The whole of a source that does nothing but run one of its variables. */
  private static final Pattern RUNNER =
      Pattern.compile(
          "(?i)\\s*+begin\\s++(?:return\\s++query\\s++)?+execute\\s++(\\$\\d++|\\w++)"
              + "(?:\\s++into\\s++(?:strict\\s++)?+\\w++)?+\\s*+;\\s*+(?:return(?:\\s++\\w++)?+\\s*+;\\s*+)?+end\\s*+;?+\\s*+");

  private GivenCommands() {}

  /** Whether PL/pgSQL is proved to run an argument as it is, and nothing else. */
  static boolean runsArgument(String source, List<String> argumentNames) {
    Matcher runner = RUNNER.matcher(source);
    return runner.matches()
        && (runner.group(1).startsWith("$") || argumentNames.contains(Code.fold(runner.group(1))));
  }

  /**
   * The code of a statement, in which each such routine counts for its commands, if all of those
   * are at hand.
   *
   * @param values of its parameters
   */
  static Code in(String sql, Code code, List<String> routines, List<String> values) {
    Lexemes tokens = Lexemes.of(sql, _ -> {});
    Code all = new Code();
    all.add(code);
    Code commands = new Code();
    for (String routine : routines) {
      Code given = givenTo(routine, code, tokens, values);
      if (given != null) {
        all.names.remove(new Name(Use.CALL, routine));
        all.use(Use.GIVE, routine);
        commands.add(given);
      }
    }
    all.add(commands);
    return all;
  }

  private static @Nullable Code givenTo(
      String routine, Code code, Lexemes tokens, List<String> values) {
    Code given = new Code();
    for (int at = 0; at < tokens.size(); at++) {
      Lexeme token = tokens.at(at);
      // A block or a definition may call it too.
      if (code.has(Effect.HOLDS)
          && token.isString()
          && Code.fold(token.text()).contains(Code.fold(routine))) {
        return null;
      }
      if (token.isName() && token.text().equals(routine)) {
        List<Lexemes> arguments = tokens.at(at + 1).is("(") ? tokens.argumentsOf(at) : List.of();
        if (arguments.isEmpty()) {
          return null;
        }
        for (Lexemes argument : arguments.stream().filter(it -> !isFlagOrNumber(it)).toList()) {
          String command = textOf(argument, values);
          if (command == null || command.equals(Code.ANY_NAME) || command.indexOf('\\') >= 0) {
            return null;
          }
          given.add(TextScan.ofSource(command, false));
        }
      }
    }
    return given.names.isEmpty() ? null : given;
  }

  private static boolean isFlagOrNumber(Lexemes argument) {
    return argument.size() == 1
        && (argument.at(0).kind() == Lexer.Kind.NUMBER
            || argument.at(0).keyword().matches("true|false"));
  }

  private static @Nullable String textOf(Lexemes argument, List<String> values) {
    Lexemes value = TextScan.isAlone(argument) ? argument.until(0, Set.of("::")) : argument;
    String first = value.at(0).text();
    if (value.size() == 1 && value.at(0).kind() == Lexer.Kind.PARAMETER && first.length() < 7) {
      int index = Integer.parseInt(first.substring(1)) - 1;
      return index >= 0 && index < values.size() ? values.get(index) : null;
    }
    ComputedSql sql = ComputedSql.of(value);
    return sql.isWhole() ? sql.text() : null;
  }
}
