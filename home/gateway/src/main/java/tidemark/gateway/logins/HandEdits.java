package tidemark.gateway.logins;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.postgres.connect.Link;

/**
 * Notices that a superuser has written straight to the catalog of policies, rules, triggers,
 * defaults or checks. PostgreSQL tells no open session of that, so each keeps the definition that
 * it has.
 *
 * <p>PostgreSQL's own commands write such a row together with its rows of {@code pg_depend}. It
 * errs towards yes, since a few do not, such as a renaming and {@code DISABLE TRIGGER}. Common ones
 * write a check alone, but none changes its expression.
 */
final class HandEdits {
  private static final List<String> CATALOGS =
      List.of("pg_policy", "pg_rewrite", "pg_trigger", "pg_attrdef");

  private static final String DEFINITIONS =
      CATALOGS.stream()
          .map("SELECT tableoid, oid, xmin FROM %s"::formatted)
          .collect(Collectors.joining(" UNION ALL ", "WITH definitions AS (", ") "));

  private static final String CHECKS = "FROM pg_constraint WHERE contype = 'c'";

  private static final String HASH =
      DEFINITIONS
          + "SELECT hash_array_extended(ARRAY(SELECT xmin FROM definitions UNION ALL SELECT xmin %s), 0)"
              .formatted(CHECKS);

  private static final String EXPRESSIONS =
      "SELECT oid, hashtextextended(conbin::text, 0) " + CHECKS;

  /** The rows that were written alone, and those that were deleted alone. */
  private static final String LONE_WRITES =
      DEFINITIONS
          + """
          SELECT concat_ws(' ', tableoid, oid, xmin) FROM (
            SELECT * FROM definitions EXCEPT SELECT classid, objid, xmin FROM pg_depend) AS written
          WHERE oid >= 16384
          UNION ALL SELECT concat_ws(' ', classid, objid) FROM (
            SELECT classid, objid FROM pg_depend WHERE classid = ANY ('{%s}'::regclass[])
            EXCEPT SELECT tableoid, oid FROM definitions) AS deleted
          """
              .formatted(String.join(",", CATALOGS));

  private static final String DENIED = "42501";

  private long hash;
  private Set<String> known = Set.of();
  private Map<Long, Long> checks = Map.of();

  /** Whether there is one that no earlier call has told of. Calls must not overlap. */
  boolean areNew(Link link) throws SQLException {
    try {
      return look(link);
    } catch (SQLException e) {
      // A database that hides one of these catalogs must still have its roles watched.
      if (DENIED.equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }

  private boolean look(Link link) throws SQLException {
    long newHash = link.one(HASH, row -> row.getLong(1));
    if (newHash == hash) {
      return false;
    }
    Map<Long, Long> newChecks = new HashMap<>();
    link.list(EXPRESSIONS, row -> Map.entry(row.getLong(1), row.getLong(2)))
        .forEach(check -> newChecks.put(check.getKey(), check.getValue()));
    boolean hasEditedCheck =
        checks.entrySet().stream()
            .anyMatch(
                old ->
                    !old.getValue().equals(newChecks.getOrDefault(old.getKey(), old.getValue())));
    Set<String> earlier = known;
    known = Set.copyOf(link.list(LONE_WRITES, row -> row.getString(1)));
    checks = newChecks;
    hash = newHash;
    return hasEditedCheck || !earlier.containsAll(known);
  }
}
