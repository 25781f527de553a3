package tidemark.sql.function;

import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.TEXT;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import tidemark.sql.Errors;

/**
 * Regular expressions, in the forms that PostgreSQL and RE2 read alike in every locale. RE2 never
 * backtracks, so a match takes at most the text's length times the pattern's size.
 */
public final class Patterns {
  public static final Set<String> NAMES = Set.of("~", "!~", "~*", "!~*", "regexp_replace");

  private static final int MAX_PATTERN_CHARS = 512;
  private static final long MAX_STEPS = 20_000_000;

  private static final String CLASS =
      "\\\\[dsw]|\\[:(?:alpha|digit|alnum|upper|lower|space|xdigit):]";
  private static final String ESCAPED = "\\\\[\\p{Punct} ]";
  private static final String MEMBER = "(?:[^\\[\\]\\\\-]|" + ESCAPED + ")";
  private static final String BRACKETS =
      "\\[\\^?+(?![:.=])-?+(?:" + CLASS + "|" + MEMBER + "(?:-" + MEMBER + ")?+)++-?+]";
  private static final String ATOM = "[^\\\\\\[(){|^$*+?]|\\\\[dswDSW]|" + ESCAPED + "|" + BRACKETS;

  /** PostgreSQL counts to 255. A group has no count, since RE2 copies what is counted. */
  private static final String COUNT = "\\{[1-9]?\\d(?:,(?:[1-9]?\\d|1\\d\\d)?)?}";

  private static final java.util.regex.Pattern PART =
      java.util.regex.Pattern.compile(
          "(?:" + ATOM + ")(?:[*+?]|" + COUNT + ")?|\\)[*+?]?|\\((?:\\?:)?|[|^$]");
  private static final java.util.regex.Pattern NAMES_CLASS =
      java.util.regex.Pattern.compile("\\\\[dswDSW]|\\[:");

  private record Source(String pattern, boolean ignoresCase) {}

  /** Which characters a class has, beyond the plain ones of ASCII, is up to the locale. */
  private record Compiled(Pattern pattern, boolean ignoresCase, boolean namesClass) {
    Matcher matcher(String text, LongConsumer work) {
      // RE2 also takes the Kelvin sign for a K, and the long s for an S.
      if (namesClass
          ? !isPlain(text)
          : ignoresCase && (text.indexOf(0x212A) >= 0 || text.indexOf(0x17F) >= 0)) {
        throw Errors.unsupported("this regular expression on text that is not plain ASCII");
      }
      charge(text.length());
      work.accept((long) text.length() * pattern.programSize());
      return pattern.matcher(text);
    }

    void charge(long chars) {
      if (chars * pattern.programSize() > MAX_STEPS) {
        throw Errors.unsupported("a regular expression on so long a text");
      }
    }
  }

  private static final Cache<Source, Compiled> RECENT =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(100_000)
          .weigher((Source _, Compiled compiled) -> 100 + compiled.pattern.programSize())
          .build();

  private Patterns() {}

  static void addTo(Library library) {
    for (String operator : List.of("~", "!~", "~*", "!~*")) {
      library.strict(
          operator,
          BOOLEAN,
          List.of(TEXT, TEXT),
          a ->
              compiled(a.text(1), operator.endsWith("*")).matcher(a.text(0), a.work()).find()
                  != operator.startsWith("!"));
    }
    library.strict("regexp_replace", TEXT, List.of(TEXT, TEXT, TEXT), a -> replace(a, ""));
    library.strict(
        "regexp_replace", TEXT, List.of(TEXT, TEXT, TEXT, TEXT), a -> replace(a, a.text(3)));
  }

  /** The two agree on the longest match, but not on what its groups hold. */
  private static String replace(Arguments a, String flags) {
    if (!flags.matches("[gi]*") || a.text(2).contains("\\")) {
      throw Errors.unsupported(
          "regexp_replace with a backslash in its replacement, or these flags");
    }
    String text = a.text(0);
    Compiled compiled = compiled(a.text(1), flags.contains("i"));
    Matcher match = compiled.matcher(text, a.work());
    List<String> kept = new ArrayList<>();
    int copied = 0;
    long searched = 0;
    for (int from = 0;
        (kept.isEmpty() || flags.contains("g")) && from <= text.length() && match.find(from); ) {
      searched += text.length() - from;
      compiled.charge(searched);
      kept.add(text.substring(copied, match.start()));
      copied = match.end();
      from =
          match.start() < copied
              ? copied
              : copied < text.length() ? text.offsetByCodePoints(copied, 1) : copied + 1;
    }
    kept.add(text.substring(copied));
    return TextFunctions.join(kept, a.text(2));
  }

  private static Compiled compiled(String pattern, boolean ignoresCase) {
    return RECENT.get(new Source(pattern, ignoresCase), Patterns::compile);
  }

  private static Compiled compile(Source source) {
    String pattern = source.pattern;
    if (pattern.length() > MAX_PATTERN_CHARS
        || !PART.matcher(pattern).replaceAll("").isEmpty()
        || (source.ignoresCase && !isPlain(pattern))) {
      throw Errors.unsupported("this form of regular expression");
    }
    try {
      int flags =
          Pattern.DOTALL
              | Pattern.LONGEST_MATCH
              | (source.ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
      return new Compiled(
          Pattern.compile(pattern, flags), source.ignoresCase, NAMES_CLASS.matcher(pattern).find());
    } catch (PatternSyntaxException _) {
      throw Errors.unsupported("this form of regular expression");
    }
  }

  private static boolean isPlain(String text) {
    return text.chars()
        .allMatch(c -> (c >= ' ' && c <= '~') || c == '\t' || c == '\n' || c == '\r');
  }
}
