package tidemark.sql.planner;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.TakenOut;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Redaction;

/**
 * Names a statement whatever its values, case, spacing and comments. It errs wide, since a
 * statement that shares a key with one that is {@link TakenOut} is only passed through.
 */
public final class StatementKeys {
  /** Stands for the middle that a long shape has lost. Keys have no other spaces. */
  private static final String MIDDLE = " ";

  /** The gap in a long shape, with the words that it has cut through. */
  private static final Pattern CUT =
      Pattern.compile("(?<![\\w?:.])[\\w?:.]*+" + Redaction.GAP.pattern() + "[\\w?:.]*+");

  /** Values with their casts, and the marks that vary with their signs and their number. */
  private static final Pattern IGNORED =
      Pattern.compile("(?:\\?|\\.{3}|\\b(?:true|false|null)\\b)(?:::\\w++)*+|[-(), ]");

  private StatementKeys() {}

  /** The shape is as {@link Redaction#shapeOf} gives it. */
  public static String ofShape(String shape) {
    String[] ends = CUT.split(shape, 2);
    return ends.length == 1 ? bare(shape) : bare(ends[0]) + MIDDLE + bare(ends[1]);
  }

  /** Throws the reason if the statement has been taken out. */
  public static void requireInSites(String sql, Catalog catalog) {
    Origin origin = catalog.origin();
    Set<String> keys = origin == null ? Set.of() : origin.definitions().takenOut().statements();
    if (keys.isEmpty()) {
      return;
    }
    String whole = bare(Redaction.withoutValues(sql));
    if (keys.stream().anyMatch(key -> matches(key, whole))) {
      throw Refusal.because(TakenOut.REASON);
    }
  }

  private static boolean matches(String key, String whole) {
    int middle = key.indexOf(MIDDLE);
    return middle < 0
        ? whole.equals(key)
        : whole.startsWith(key.substring(0, middle)) && whole.endsWith(key.substring(middle + 1));
  }

  private static String bare(String text) {
    return IGNORED.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("");
  }
}
