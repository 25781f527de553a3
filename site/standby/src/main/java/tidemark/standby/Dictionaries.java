package tidemark.standby;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.TrustedFunction;

/**
 * Reads checksums of the stop words and the rules of {@code unaccent}, whose files the WAL does not
 * carry. Only a superuser may read those, so it takes the function that docs/standby.md gives.
 */
final class Dictionaries {
  private static final TrustedFunction CHECKSUMS =
      new TrustedFunction("tidemark_search", "checksums");
  private static final String PREFIX = "digest of the dictionary file ";

  private Dictionaries() {}

  /** By what an operator would call each. Empty without that function. */
  static Map<String, String> checksums(Link link) throws SQLException {
    Map<String, String> checksums = new HashMap<>();
    if (link.one("SELECT %s IS NOT NULL".formatted(CHECKSUMS.owner()), row -> row.getBoolean(1))) {
      link.list(
              "SELECT * FROM " + CHECKSUMS.call(),
              row -> Map.entry(row.getString(1), row.getString(2)))
          .forEach(file -> checksums.put(PREFIX + file.getKey(), file.getValue()));
    }
    return checksums;
  }

  static boolean areIn(Map<String, String> likeness) {
    return likeness.keySet().stream().anyMatch(name -> name.startsWith(PREFIX));
  }
}
