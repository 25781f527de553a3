package tidemark.pool.effects;

import java.util.List;
import java.util.Set;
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
  private static final Pattern SPECIFIER = Pattern.compile("%(?:\\d+\\$)?([^\\d$])");
  private static final Set<String> TRIGGER_NAMES =
      Set.of("tg_table_name", "tg_table_schema", "tg_relname");

  static ComputedSql of(Lexemes expression) {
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
      ComputedSql format = of(part.argumentsOf(0).getFirst());
      return new ComputedSql(
          SPECIFIER.matcher(format.text).replaceAll(found -> standIn(found.group(1))),
          format.isWhole
              && SPECIFIER
                  .matcher(format.text)
                  .results()
                  .allMatch(r -> "IL%".contains(r.group(1))));
    }
    if (part.isCallOf(Set.of("quote_literal", "quote_nullable"))) {
      return new ComputedSql(VALUE, true);
    }
    return new ComputedSql(
        NAME,
        part.isCallOf(Set.of("quote_ident"))
            || (part.size() == 1 && TRIGGER_NAMES.contains(part.at(0).keyword())));
  }

  private static String standIn(String specifier) {
    return switch (specifier) {
      case "%" -> "%";
      case "L" -> VALUE;
      default -> NAME;
    };
  }
}
