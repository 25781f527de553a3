package tidemark.pgclient.effects;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import tidemark.postgres.connect.Batch;
import tidemark.sql.syntax.Lexemes;

/**
 * Finds the code that can reach the implicit casts of {@code postgis_topology}, which read tables
 * that nothing names. A cast needs a value of its type. While no column, domain, operator or other
 * cast has that type, one comes only from spelling it, or from a routine that takes or gives one.
 */
final class TopologyCasts {
  private static final String TYPE = "topogeometry";

  /** The type, unless anything but routines and the casts from it has it. */
  static final String CONFINED =
      """
      WITH confined AS (SELECT t.oid, typarray FROM pg_type t WHERE typname = '%s' AND typtype = 'c'
        AND NOT EXISTS (SELECT FROM pg_depend
          WHERE refclassid = 'pg_type'::regclass AND refobjid IN (t.oid, typarray)
            AND deptype <> 'i' AND classid <> 'pg_proc'::regclass
            AND (classid, objid) NOT IN (SELECT tableoid, oid FROM pg_cast WHERE castsource = t.oid)))
      """
          .formatted(TYPE);

  private static final String ROUTINES =
      CONFINED
          + """
          SELECT proname FROM confined t JOIN pg_depend
            ON refclassid = 'pg_type'::regclass AND refobjid IN (t.oid, typarray)
          JOIN pg_proc p ON classid = p.tableoid AND objid = p.oid
          """;

  /** Those that take or give such a value. */
  final Set<String> routines = new HashSet<>();

  /** It is of use to whatever follows in that batch. */
  TopologyCasts(Batch batch) {
    batch.each(ROUTINES, this::addRoutine);
  }

  private void addRoutine(ResultSet row) throws SQLException {
    routines.add(row.getString(1));
  }

  boolean isTypeSpelledIn(String sql) {
    return !routines.isEmpty()
        && Lexemes.of(sql, _ -> {}).all().stream().anyMatch(word -> word.text().contains(TYPE));
  }
}
