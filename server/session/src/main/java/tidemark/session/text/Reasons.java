package tidemark.session.text;

import java.util.Arrays;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Words for why a statement is passed through, which any role may read. */
public final class Reasons {
  public static final String WITH_OTHERS =
      "it came in one pipeline with a statement that is passed through; sent apart, it may be local";

  public static final String WRITES = "it writes or takes locks, which only PostgreSQL can do";

  public static final String CHOOSES_SNAPSHOT =
      "it chooses its transaction's snapshot, and reads no table";
  public static final String WRITTEN = "its transaction may have written to one of its tables";
  public static final String NO_SAVEPOINT = "the site knows no such savepoint";
  public static final String GONE =
      "its transaction has gone to PostgreSQL, with an earlier statement that was passed through";

  private static final int MAX_CHARS = 400;
  private static final Pattern QUOTED = Pattern.compile("\"(.*)\"", Pattern.DOTALL);
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\w$]+");

  private Reasons() {}

  /**
   * An error's message, unless it may quote a value.
   *
   * @param shown the statement as it is shown, whose words are no secret
   */
  public static String of(SqlException cause, String shown) {
    if (cause.state().startsWith("22")) {
      return "only PostgreSQL can read one of its values";
    }
    String message = String.valueOf(cause.getMessage());
    Matcher quoted = QUOTED.matcher(message);
    if (quoted.find() && !isMadeOfWordsIn(shown, quoted.group(1))) {
      message = quoted.replaceFirst("?");
    }
    message = message.substring(0, Math.min(message.length(), MAX_CHARS));
    return cause.state().startsWith("42") ? "a site cannot plan it: " + message : message;
  }

  private static boolean isMadeOfWordsIn(String shown, String quotation) {
    Set<String> known = BETWEEN_WORDS.splitAsStream(shown).collect(Collectors.toSet());
    return Arrays.stream(quotation.split("\\.", -1)).allMatch(known::contains);
  }

  /** The reason, in words, why something is passed through. */
  public static SqlException because(String reason) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, reason);
  }

  public static SqlException cancelled(String cause) {
    return new SqlException("57014", "canceling statement due to " + cause);
  }
}
