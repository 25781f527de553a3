package tidemark.standby;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.postgres.connect.Link;

/**
 * Tries the dictionaries of text search that read a file, which the WAL does not carry. An ordinary
 * role cannot read those files, so a difference shows only if the sample has a word for it.
 */
final class Dictionaries {
  /**
   * Ispell's take seconds to load, and a thesaurus answers only to phrases. The dictionaries of the
   * many languages that PostgreSQL comes with get a smaller sample.
   */
  private static final String LIST =
      """
      SELECT d.oid, dictnamespace::regnamespace || '.' || dictname, dictinitoption,
        CASE WHEN d.oid >= 16384 OR dictname = 'english_stem' THEN 3 ELSE 2 END
      FROM pg_ts_dict d JOIN pg_ts_template t ON t.oid = dicttemplate
      WHERE dictinitoption IS NOT NULL AND NOT pg_is_other_temp_schema(dictnamespace)
        AND tmplname IN ('simple', 'snowball', 'synonym', 'unaccent', 'xsyn_template')
      ORDER BY d.oid
      """;

  private static final String COMMON_WORDS =
      """
      about above after again against also because been before being below between both could does
      doing down during each from further have having here into just more most once only other over
      same should some such than that their them then there these they this those through under
      until very were what when where which while will with would your""";

  /** Every short word, the common longer ones, and one word of all letters for unaccent's rules. */
  private static final String TRY =
      """
      WITH RECURSIVE short (word) AS (SELECT '' UNION ALL
        SELECT word || chr(c) FROM short, generate_series(97, 122) c WHERE length(word) < ?)
      SELECT left(md5(string_agg(concat(word, ts_lexize(?::oid::regdictionary, word)), ' '
        ORDER BY word COLLATE "C")), 8)
      FROM (TABLE short UNION ALL SELECT regexp_split_to_table(?, '[[:space:]]')
        UNION ALL SELECT string_agg(chr(c), '') FROM generate_series(128, ?) c
          WHERE c NOT BETWEEN x'D800'::int AND x'DFFF'::int AND getdatabaseencoding() = 'UTF8') sample
      """;

  record Dictionary(long id, String name, String options, int shortWordLength) {}

  private Dictionaries() {}

  static List<Dictionary> list(Link link) throws SQLException {
    return link.list(
        LIST,
        row -> new Dictionary(row.getLong(1), row.getString(2), row.getString(3), row.getInt(4)));
  }

  /** By what an operator would call each. */
  static Map<String, String> checksums(Link link, List<Dictionary> all) throws SQLException {
    Map<String, String> checksums = new HashMap<>();
    for (Dictionary each : all) {
      checksums.put("checksum of the dictionary " + each.name, checksum(link, each));
    }
    return checksums;
  }

  private static String checksum(Link link, Dictionary dictionary) throws SQLException {
    int lastLetter = dictionary.options.contains("rules") ? Character.MAX_VALUE : 0;
    try {
      return link.one(
          TRY,
          row -> row.getString(1),
          dictionary.shortWordLength,
          dictionary.id,
          COMMON_WORDS,
          lastLetter);
    } catch (SQLException e) {
      // A file that is missing or malformed on both servers makes no difference between them.
      if (!String.valueOf(e.getSQLState()).matches("F0000|22...")) {
        throw e;
      }
      return "the error " + e.getSQLState();
    }
  }
}
