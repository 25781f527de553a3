package tidemark.pgclient.effects;

import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tidemark.sql.syntax.Lexemes;

/**
 * The SQL that an {@code EXECUTE} of PL/pgSQL puts together, with a stand-in for each part that is
 * computed.
 *
 * @param isWhole whether each such part is sure to be one name or one value
 */
record ComputedSql(String text, boolean isWhole) {
  private static final String NAME = '"' + Code.ANY_NAME + '"';
  private static final String VALUE = "'" + Code.ANY_NAME + "'";
  private static final Pattern SPECIFIER = Pattern.compile("(?s)%(?:\\d+\\$)?(.)");
  private static final Pattern STAND_IN =
      Pattern.compile(NAME.replace("?", "\\?") + "|" + VALUE.replace("?", "\\?"));

  /** A computed name that goes on, and so may be that of any routine. */
  private static final Pattern JOINED_CALL = Pattern.compile("(?U)\"\\?\"[\\w$]++\\s*+\\(");

  private static final Set<String> TRIGGER_NAMES =
      Set.of("tg_table_name", "tg_table_schema", "tg_relname");

  static ComputedSql of(Lexemes expression) {
    ComputedSql sql = joined(expression);
    return new ComputedSql(sql.text, sql.isWhole && sql.hasStandInsApart());
  }

  /** Inside a string or a comment, a computed part could end that, and go on as SQL. */
  private boolean hasStandInsApart() {
    if (text.length() > Statement.MAX_CHARS || JOINED_CALL.matcher(text).find()) {
      return false;
    }
    long apart =
        Lexemes.of(text, _ -> {}).all().stream()
            .filter(token -> token.keyword().isEmpty() && token.text().equals(Code.ANY_NAME))
            .count();
    return apart == STAND_IN.matcher(text).results().count();
  }

  private static ComputedSql joined(Lexemes expression) {
    List<ComputedSql> parts = expression.splitAt("||").stream().map(ComputedSql::part).toList();
    return new ComputedSql(
        String.join("", parts.stream().map(ComputedSql::text).toList()),
        parts.stream().allMatch(ComputedSql::isWhole));
  }

  private static ComputedSql part(Lexemes part) {
    if (part.size() == 1 && part.at(0).isString()) {
      return new ComputedSql(part.at(0).text(), true);
    }
    if (part.isCallOf(Set.of("format")) && part.size() > 3) {
      return formatted(part.argumentsOf(0));
    }
    if (part.isCallOf(Set.of("quote_literal", "quote_nullable"))) {
      return new ComputedSql(VALUE, true);
    }
    return new ComputedSql(
        NAME,
        part.isCallOf(Set.of("quote_ident"))
            || isTriggersTable(part)
            || (part.size() == 1 && TRIGGER_NAMES.contains(part.at(0).keyword())));
  }

  private static ComputedSql formatted(List<Lexemes> arguments) {
    ComputedSql format = joined(arguments.getFirst());
    boolean isWhole = format.isWhole;
    // A computed part of the format could have specifiers of its own, and shift the arguments.
    boolean areInOrder = arguments.getFirst().size() == 1;
    int next = 1;
    for (MatchResult found : SPECIFIER.matcher(format.text).results().toList()) {
      areInOrder &= !found.group().contains("$");
      isWhole &=
          "IL%".contains(found.group(1))
              || (found.group(1).equals("s")
                  && areInOrder
                  && next < arguments.size()
                  && joined(arguments.get(next)).equals(new ComputedSql(NAME, true)));
      next += found.group(1).equals("%") ? 0 : 1;
    }
    return new ComputedSql(
        SPECIFIER.matcher(format.text).replaceAll(found -> standIn(found.group(1))), isWhole);
  }

  /** PostgreSQL quotes such a name as it prints it. */
  private static boolean isTriggersTable(Lexemes part) {
    return String.join(" ", part.all().stream().map(token -> token.keyword()).toList())
        .matches("tg_relid :: regclass( :: text)?");
  }

  private static String standIn(String specifier) {
    return switch (specifier) {
      case "%" -> "%";
      case "L" -> VALUE;
      default -> NAME;
    };
  }
}
