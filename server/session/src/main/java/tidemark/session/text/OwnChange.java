package tidemark.session.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Profile;
import tidemark.sql.Limits;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/**
 * What a text that PostgreSQL runs does to one of Tidemark's own settings.
 *
 * @param value empty for a reset; null if only PostgreSQL can compute it
 */
public record OwnChange(String name, @Nullable String value, boolean isLocal) {
  public static final String TOKEN = "tidemark.token";
  public static final String STALENESS = Profile.STALENESS;

  /**
   * Those of a text, in order. A token in a comment is not among them.
   *
   * @param parameters by number, the value that is bound: empty for NULL, null if it is not known
   */
  public static List<OwnChange> in(Text text, IntFunction<@Nullable String> parameters) {
    Traits traits = text.traits();
    if (!traits.namesOurs && !traits.resets && !traits.callsSetConfig) {
      return List.of();
    }
    List<OwnChange> changes = new ArrayList<>();
    // The lexer refuses a longer one, which might not fit in the heap once decoded.
    String sql =
        text.sql.length() > Limits.STATEMENT_CHARS ? text.sql : FramedMessage.toText(text.sql);
    for (Lexemes statement : Lexemes.of(sql, _ -> {}).splitAt(";")) {
      Lexeme verb = statement.at(0);
      if (verb.is("set") || verb.is("reset")) {
        addCommand(statement, changes);
      } else if (!verb.is("create") && !verb.is("prepare") && !verb.is("explain")) {
        addCalls(statement, parameters, changes);
      }
    }
    changes.removeIf(change -> !change.name.equals(TOKEN) && !change.name.equals(STALENESS));
    return changes;
  }

  /** Whether one of a text's comments has something else in a token's place. */
  public static boolean hasMalformedComment(Text text) {
    return text.traits().hasMalformedToken;
  }

  private static void addCommand(Lexemes statement, List<OwnChange> changes) {
    if (statement.at(0).is("reset") && statement.at(1).is("all")) {
      changes.add(new OwnChange(TOKEN, "", false));
      changes.add(new OwnChange(STALENESS, "", false));
      return;
    }
    boolean isLocal = statement.at(1).is("local");
    int start = isLocal || statement.at(1).is("session") ? 2 : 1;
    int end = statement.endOfName(start);
    StringBuilder name = new StringBuilder();
    for (int at = start; at <= end; at++) {
      name.append(statement.at(at).text());
    }
    Lexeme value = statement.at(end + 2);
    String text =
        statement.at(0).is("reset") || value.is("default")
            ? ""
            : statement.size() == end + 3 ? value.text() : null;
    changes.add(new OwnChange(name.toString().toLowerCase(Locale.ROOT), text, isLocal));
  }

  private static void addCalls(
      Lexemes statement, IntFunction<@Nullable String> parameters, List<OwnChange> changes) {
    for (int at = 0; at < statement.size(); at++) {
      if (!statement.at(at).isName() || !statement.at(at + 1).is("(")) {
        continue;
      }
      String routine = statement.at(at).text();
      if (routine.equals("use_token") && statement.at(at - 2).text().equals("tidemark")) {
        List<Lexemes> arguments = statement.argumentsOf(at);
        String token = arguments.size() == 1 ? valueOf(arguments.getFirst(), parameters) : null;
        changes.add(new OwnChange(TOKEN, "", false));
        if (!"".equals(token)) {
          changes.add(new OwnChange(TOKEN, token, false));
        }
      } else if (routine.equals("set_config")) {
        addSetConfig(statement.argumentsOf(at), parameters, changes);
      }
    }
  }

  private static void addSetConfig(
      List<Lexemes> arguments, IntFunction<@Nullable String> parameters, List<OwnChange> changes) {
    String name = arguments.size() == 3 ? valueOf(arguments.getFirst(), parameters) : null;
    if (name != null) {
      String folded = name.toLowerCase(Locale.ROOT);
      String value = valueOf(arguments.get(1), parameters);
      // Handing in a token never lowers it.
      if (!folded.equals(TOKEN) || !"".equals(value)) {
        Lexemes isLocal = arguments.get(2);
        changes.add(new OwnChange(folded, value, isLocal.size() == 1 && isLocal.at(0).is("true")));
      }
    }
  }

  private static @Nullable String valueOf(
      Lexemes argument, IntFunction<@Nullable String> parameters) {
    Lexeme first = argument.at(0);
    if (argument.size() != (argument.at(1).is("::") ? 3 : 1)) {
      return null;
    }
    if (first.kind() == Lexer.Kind.PARAMETER && first.text().matches("\\$\\d{1,5}")) {
      boolean isText =
          argument.size() == 1 || argument.at(2).is("text") || argument.at(2).is("varchar");
      return isText ? parameters.apply(Integer.parseInt(first.text().substring(1))) : null;
    }
    return first.isString() ? first.text() : first.is("null") ? "" : null;
  }
}
