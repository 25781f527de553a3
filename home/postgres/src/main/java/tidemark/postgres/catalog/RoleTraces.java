package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Shows that a role may have been altered and put back, or a membership granted and revoked,
 * between two looks of one connection.
 *
 * <p>A server process forgets a role's name at any change to that role, and who is a member of what
 * at any change to a membership. Asking again then reads pages, which {@code EXPLAIN} counts even
 * while {@code track_counts} is off.
 */
final class RoleTraces {
  /** Nothing else on the connection may look a role up by its name, but for a built-in one. */
  static final String NAME_QUESTION = "to_regrole(quote_ident(rolname))";

  /** No role has these ids, so nothing else asks this either. */
  static final String MEMBERSHIP_QUESTION = "pg_has_role(1::oid, 2::oid, 'MEMBER')";

  private static final String IS_KNOWN = "oid IN (SELECT unnest(?::text::oid[]))";

  private static final String ASK_AGAIN =
      """
      EXPLAIN (ANALYZE, BUFFERS, TIMING off, FORMAT JSON)
      SELECT count(%s), %s FROM pg_roles WHERE %s
      """
          .formatted(NAME_QUESTION, MEMBERSHIP_QUESTION, IS_KNOWN);

  private static final String ASK_AFTER_NEW =
      """
      SELECT ARRAY(SELECT oid FROM pg_roles
        WHERE CASE WHEN %s THEN true ELSE %s IS DISTINCT FROM 0 END)::text
      """
          .formatted(IS_KNOWN, NAME_QUESTION);

  private static final Pattern PAGES = Pattern.compile("\"Shared (Hit|Read) Blocks\": \\d+");

  private String knownRoles = "{}";
  private long changes;

  /**
   * Gives a text that differs from the last if there may have been a change. It must come after the
   * snapshot of the hash that it goes with.
   */
  Supplier<String> ask(Batch batch) {
    batch.each(ASK_AGAIN, row -> changes += hasLookedUp(row.getString(1)) ? 1 : 0, knownRoles);
    batch.each(ASK_AFTER_NEW, row -> knownRoles = row.getString(1), knownRoles);
    return () -> changes + " ";
  }

  String ask(Link link) throws SQLException {
    Batch batch = new Batch();
    Supplier<String> text = ask(batch);
    batch.run(link);
    return text.get();
  }

  /** The plan's top step asks the questions, and its pages include those of the step below. */
  private static boolean hasLookedUp(String plan) {
    List<String> pages = PAGES.matcher(plan).results().map(MatchResult::group).toList();
    return !pages.subList(0, 2).equals(pages.subList(2, 4));
  }
}
