package tidemark.sql.planner;

import java.util.Locale;
import java.util.Set;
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
  /** A long shape is shown without its middle, so only this much of each end counts. */
  private static final int END_CHARS = 600;

  private StatementKeys() {}

  /** The shape is as {@link Redaction#shapeOf} gives it. */
  public static String ofShape(String shape) {
    String key =
        shape
            .toLowerCase(Locale.ROOT)
            .replace(" ", "")
            .replace("-?", "?")
            .replace(",...", "")
            .replace("?,", "");
    return key.length() <= 2 * END_CHARS
        ? key
        : (key.substring(0, END_CHARS) + key.substring(key.length() - END_CHARS))
            .replaceAll("\\p{Cs}", "");
  }

  /** Throws the reason if the statement has been taken out. */
  public static void requireInSites(String sql, Catalog catalog) {
    Origin origin = catalog.origin();
    Set<String> keys = origin == null ? Set.of() : origin.definitions().takenOut().statements();
    if (!keys.isEmpty() && keys.contains(ofShape(Redaction.shapeOf(sql)))) {
      throw Refusal.because(TakenOut.REASON);
    }
  }
}
