package tidemark.conformance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Changes a statement token by token. A change need not keep the meaning, or leave the statement
 * valid, since PostgreSQL says what the result means.
 */
final class Respelling {
  private static final Pattern TOKEN = Pattern.compile("'(?:[^']|'')*'|\\S+");
  private static final Pattern NAME = Pattern.compile("[a-z]|id");
  private static final List<String> PHRASES =
      List.of(
          ("( | ) | , | . | * | . * | + | - | = | < | <> | / | ^ | [ 1 ] | :: int | :: text | not | null"
                  + " | 1 | 0 | 'a' | t | u | a | id | x | t . | public . | as | as x | is null"
                  + " | is true | = true | and true | in ( 1 ) | ( select 1 ) | ( select a ) | ( )"
                  + " | all | distinct | only | lateral | order by 1 | limit 1 | offset 1 | for update"
                  + " | group by 1 | having true | where true | xmin | count | escape | day | ( 1 )")
              .split(" \\| ", -1));

  private final Dice dice;
  private final List<String> keywords;
  private final List<String> tokens;

  Respelling(String sql, List<String> keywords, Dice dice) {
    this.dice = dice;
    this.keywords = keywords;
    tokens = new ArrayList<>(TOKEN.matcher(sql).results().map(MatchResult::group).toList());
  }

  /** Says the same, or nearly, in other words. */
  void respell() {
    int at = anywhere();
    String token = tokens.get(at);
    if (NAME.matcher(token).matches() && dice.percent(25)) {
      renameAlias(token);
    } else if (token.equals("(") || dice.percent(25)) {
      parenthesize(at);
    } else if (token.equals("as")) {
      tokens.remove(at);
    } else if (token.matches("[a-z_]\\w*")) {
      String upper = token.toUpperCase(Locale.ROOT);
      tokens.set(
          at, dice.pick(upper, '"' + token + '"', "pg_catalog." + token, "U&\"" + token + '"'));
    } else if (token.matches("\\d+")) {
      tokens.set(
          at,
          dice.pick("0#", "#.", "#.0", "#e0", "'#'", "+ #", "- - #", "0x#", "0_#", "int '#'")
              .replace("#", token));
    } else if (token.startsWith("'")) {
      String inside = token.substring(1, token.length() - 1);
      tokens.set(
          at,
          dice.pick("e'#'", "$$#$$", "$q$#$q$", "'#'\n''", "n'#'", "u&'#'", "text '#'")
              .replace("#", inside));
    }
  }

  /** Makes another statement of it. The first word stays. */
  void mutate() {
    int at = anywhere();
    String added = dice.percent(30) ? dice.pick(keywords) : dice.pick(PHRASES);
    switch (dice.between(0, 6)) {
      case 0 -> tokens.subList(at, Math.min(tokens.size(), at + dice.between(1, 3))).clear();
      case 1 -> tokens.set(at, added);
      case 2 -> Collections.swap(tokens, at, anywhere());
      case 3 -> tokens.set(at, tokens.get(anywhere()));
      case 4 -> tokens.subList(at + 1, tokens.size()).clear();
      default -> tokens.add(at + 1, added);
    }
    if (tokens.size() == 1) {
      tokens.add(added);
    }
  }

  /** The tokens, with comments or no space at all between some. */
  String text() {
    StringBuilder text = new StringBuilder(tokens.getFirst()).append(' ');
    for (String token : tokens.subList(1, tokens.size())) {
      text.append(token);
      text.append(dice.percent(97) ? " " : dice.pick("", "\n", "\t", "/* ' /* ( */ */", " -- '\n"));
    }
    return text.toString();
  }

  private void renameAlias(String name) {
    String keyword = dice.pick(keywords);
    tokens.replaceAll(token -> token.equals(name) ? keyword : token);
  }

  private void parenthesize(int from) {
    int end = from;
    int depth = 0;
    for (int left = dice.pick(List.of(1, 1, 1, 3, 5));
        end < tokens.size() && (left > 0 || depth > 0);
        left--) {
      depth += tokens.get(end).equals("(") ? 1 : tokens.get(end).equals(")") ? -1 : 0;
      end++;
    }
    tokens.add(end, ")");
    tokens.add(from, "(");
  }

  private int anywhere() {
    return dice.between(1, tokens.size() - 1);
  }
}
