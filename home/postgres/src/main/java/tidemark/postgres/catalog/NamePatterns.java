package tidemark.postgres.catalog;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An operator's choice among PostgreSQL's objects. A pattern is {@code schema.name}, or {@code
 * name} in any schema, and {@code *} stands for any text.
 */
public final class NamePatterns {
  public static final NamePatterns NONE = new NamePatterns(List.of());

  private final List<String> texts;
  private final List<Pattern> patterns;

  public NamePatterns(List<String> patterns) {
    texts = List.copyOf(patterns);
    this.patterns = patterns.stream().map(NamePatterns::compile).toList();
  }

  /** As they were given. */
  List<String> texts() {
    return texts;
  }

  public boolean isEmpty() {
    return patterns.isEmpty();
  }

  public boolean match(String schema, String name) {
    return patterns.stream().anyMatch(pattern -> pattern.matcher(schema + '\0' + name).matches());
  }

  private static Pattern compile(String pattern) {
    String whole = pattern.contains(".") ? pattern.strip() : "*." + pattern.strip();
    return Pattern.compile(
        Arrays.stream(whole.replaceFirst("\\.", "\0").split("\\*", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining("[^\0]*")));
  }
}
