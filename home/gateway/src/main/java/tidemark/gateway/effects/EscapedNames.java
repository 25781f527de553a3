package tidemark.gateway.effects;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.TextSummary;

/** Decodes names such as {@code U&"\0061"}. PostgreSQL refuses any that it cannot. */
final class EscapedNames {
  private EscapedNames() {}

  static List<String> in(Lexemes words) {
    List<String> names = new ArrayList<>(0);
    for (int at = 0; at < words.size(); at++) {
      if (TextSummary.isEscapedName(words.at(at))) {
        String escape = words.at(at + 1).is("uescape") ? words.at(at + 2).text() : "\\";
        if (escape.length() == 1) {
          names.add(decode(words.at(at).text().substring("U&".length()), escape));
        }
      }
    }
    return names;
  }

  private static String decode(String quoted, String escape) {
    String plain =
        Pattern.compile(
                "%1$s(?:(\\p{XDigit}{4})|\\+((?:0\\p{XDigit}|10)\\p{XDigit}{4})|%1$s)"
                    .formatted(Pattern.quote(escape)))
            .matcher(quoted)
            .replaceAll(found -> Matcher.quoteReplacement(characterOf(found, escape)));
    return Lexemes.of(plain, _ -> {}).at(0).text();
  }

  /** As it is written within double quotes. */
  private static String characterOf(MatchResult found, String escape) {
    String digits = found.group(1) != null ? found.group(1) : found.group(2);
    return digits == null
        ? escape
        : Character.toString(Integer.parseInt(digits, 16)).replace("\"", "\"\"");
  }
}
