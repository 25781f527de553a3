package tidemark.passthrough.wire;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the statements that give a connection a setting. They are in ASCII and read alike under
 * any settings. A database may have withdrawn {@code set_config}, so they call that only for a name
 * or a value that {@code SET} cannot give.
 */
public final class SettingSql {
  private static final Pattern NAME = Pattern.compile("[\\w$.]{1,63}");
  private static final Pattern PLAIN = Pattern.compile("[\\w .,/:$\"+-]*");

  /** {@code SET} takes these an element at a time, and quotes each that needs it. */
  private static final Set<String> LISTS =
      Set.of(
          "local_preload_libraries",
          "search_path",
          "session_preload_libraries",
          "temp_tablespaces");

  private static final String BARE = "[a-z_][a-z0-9_]*+";
  private static final Pattern ELEMENT = Pattern.compile(BARE + "|\"(?!" + BARE + "\")[^\"]*+\"");

  private SettingSql() {}

  /**
   * One statement, with no semicolon.
   *
   * @param value as {@code SHOW} is to give it; null to reset it
   */
  public static String set(String name, @Nullable String value, boolean isLocal) {
    String values = value == null ? "DEFAULT" : valuesOf(name, value);
    if (values == null || !NAME.matcher(name).matches()) {
      return "SELECT pg_catalog.set_config(%s, %s, %s)"
          .formatted(text(name), value == null ? "NULL" : text(value), isLocal);
    }
    return value == null && !isLocal
        ? "RESET \"%s\"".formatted(name)
        : "SET %s\"%s\" TO %s".formatted(isLocal ? "LOCAL " : "", name, values);
  }

  /** Null if {@code SET} would spell it otherwise. */
  private static @Nullable String valuesOf(String name, String value) {
    if (!LISTS.contains(name.toLowerCase(Locale.ROOT))) {
      return text(value);
    }
    List<String> elements = ELEMENT.matcher(value).results().map(MatchResult::group).toList();
    return elements.isEmpty() || !String.join(", ", elements).equals(value)
        ? null
        : elements.stream()
            .map(element -> text(element.replace("\"", "")))
            .collect(Collectors.joining(", "));
  }

  /** A string literal. */
  public static String text(String text) {
    if (PLAIN.matcher(text).matches()) {
      return "'" + text + "'";
    }
    return text.codePoints()
        .mapToObj(
            c ->
                PLAIN.matcher(Character.toString(c)).matches()
                    ? Character.toString(c)
                    : "\\U%08x".formatted(c))
        .collect(Collectors.joining("", "E'", "'"));
  }
}
