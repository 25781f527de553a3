package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.TrustedFunction;

/**
 * Reads checksums of the stop words and the rules of {@code unaccent}, whose files the WAL does not
 * carry. Only a superuser may read those, so it takes the function that docs/standby.md gives.
 */
public final class Dictionaries {
  private static final TrustedFunction CHECKSUMS =
      new TrustedFunction("tidemark_search", "checksums");
  private static final String PREFIX = "digest of the dictionary file ";

  /** Whether {@link #FILES} may be asked. */
  public static final String ARE_SHOWN = "SELECT %s IS NOT NULL".formatted(CHECKSUMS.owner());

  /** The name and the checksum of each. */
  public static final String FILES = "SELECT * FROM %s ORDER BY 1".formatted(CHECKSUMS.call());

  private Map<String, String> last = Map.of();

  /** Whether they differ from those of the last call. A failure to read them stops no watch. */
  public boolean haveChanged(Link link) {
    try {
      Map<String, String> earlier = last;
      last = checksums(link);
      return areIn(earlier) && areIn(last) && !earlier.equals(last);
    } catch (SQLException _) {
      return false;
    }
  }

  /** By what an operator would call each. Empty without that function. */
  public static Map<String, String> checksums(Link link) throws SQLException {
    Map<String, String> checksums = new HashMap<>();
    if (link.one(ARE_SHOWN, row -> row.getBoolean(1))) {
      link.list(FILES, row -> Map.entry(row.getString(1), row.getString(2)))
          .forEach(file -> checksums.put(PREFIX + file.getKey(), file.getValue()));
    }
    return checksums;
  }

  public static boolean areIn(Map<String, String> likeness) {
    return likeness.keySet().stream().anyMatch(name -> name.startsWith(PREFIX));
  }
}
