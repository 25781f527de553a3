package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.postgres.admin.Publisher.Step;
import tidemark.postgres.connect.Link;

/**
 * Takes the {@link Publisher}'s steps. It does not stay in a lock's queue, where it would hold up a
 * migration, or be waited for by {@code CREATE INDEX CONCURRENTLY} and so deadlock with it.
 */
final class Steps {
  /** A commit for each of thousands of tables would take longer than all the rest of a start. */
  private static final int TOGETHER = 100;

  private static final String HASTY = "SET LOCAL lock_timeout = 10;";

  /** Its workers are the only holders of a table's lock that have no role. */
  private static final String IS_ONLY_AUTOVACUUM =
      """
      SELECT coalesce(bool_and(usesysid IS NULL AND a.pid IS NOT NULL), false)
      FROM pg_locks LEFT JOIN pg_stat_activity a USING (pid)
      WHERE relation = ?::oid AND mode ~ '^(Share|Exclusive|AccessExclusive)'
      """;

  private Steps() {}

  /** In their order, with those that only publish a table gathered. */
  static List<List<Step>> inGroups(List<Step> steps) {
    List<List<Step>> groups = new ArrayList<>();
    for (Step step : steps) {
      if (groups.isEmpty()
          || !step.onlyPublishes()
          || !groups.getLast().getLast().onlyPublishes()
          || groups.getLast().size() == TOGETHER) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(step);
    }
    return groups;
  }

  /** Takes all of them or none, and gives which. */
  static boolean tryTogether(Link link, List<Step> steps) {
    if (steps.size() == 1) {
      return false;
    }
    try {
      link.transact(HASTY + steps.stream().map(Step::sql).collect(Collectors.joining()));
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  /** Autovacuum gives way only to one who has waited for a second. */
  static void take(Link link, Step step) throws SQLException {
    try {
      link.transact(HASTY + step.sql());
    } catch (SQLException e) {
      if (!Link.isLocked(e)
          || !link.one(IS_ONLY_AUTOVACUUM, row -> row.getBoolean(1), step.table())) {
        throw e;
      }
      link.transact(step.sql());
    }
  }
}
