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
 * <p>A server process forgets a role's name at any change to that role. Asking again then reads
 * pages, which {@code EXPLAIN} counts even while {@code track_counts} is off. It forgets all
 * memberships at a change to any, and one that has gone leaves an entry in the catalog's index, as
 * with {@link TableTraces}.
 */
public final class RoleTraces {
  /** Nothing else on the connection may look a role up by its name, but for a built-in one. */
  private static final String NAME_QUESTION = "to_regrole(quote_ident(rolname))";

  /** No role has these ids, so nothing else asks this either. */
  private static final String MEMBERSHIP_WIRE =
      Wire.on("pg_auth_members_member_role_index", "pg_has_role(1::oid, 2::oid, 'MEMBER')");

  /** Two wires for another connection, which trip whenever there may be a trace. */
  static final String WIRES =
      Wire.on(
              "pg_authid_rolname_index",
              "(SELECT count(%s) FROM pg_roles)".formatted(NAME_QUESTION))
          + ", "
          + MEMBERSHIP_WIRE;

  private static final String ENTRIES_MET =
      """
      (pg_stat_get_xact_tuples_returned('pg_auth_members_member_role_index'::regclass)
        + pg_stat_get_xact_tuples_returned('pg_auth_members_role_member_index'::regclass))
      """;

  /** The wire, and then the entries of existing roles that are no longer, or not yet, visible. */
  private static final String MEMBERSHIPS =
      """
      SELECT %1$s, -%2$s - (SELECT count(*) FROM pg_auth_members
        WHERE member = ANY (ARRAY(SELECT oid FROM pg_roles))) + %2$s
      """
          .formatted(MEMBERSHIP_WIRE, ENTRIES_MET);

  /** A role whose attributes give it rights to tables that have no policies. */
  private static final String IS_MIGHTY =
      """
      (rolsuper OR (current_setting('server_version_num')::int < 160000 AND oid IN (
        SELECT member FROM pg_auth_members UNION ALL SELECT datdba FROM pg_database)))
      """;

  private static final String IS_KNOWN = "oid IN (SELECT unnest(?::text::oid[]))";

  private static final String ASK_AGAIN =
      """
      EXPLAIN (ANALYZE, BUFFERS, TIMING off, FORMAT JSON)
      SELECT count(%s) FROM pg_roles WHERE %s AND %s = ?
      """
          .formatted(NAME_QUESTION, IS_KNOWN, IS_MIGHTY);

  private static final String ASK_AFTER_NEW =
      """
      SELECT ARRAY(SELECT oid FROM pg_roles
        WHERE CASE WHEN %s THEN true ELSE %s IS DISTINCT FROM 0 END)::text
      """
          .formatted(IS_KNOWN, NAME_QUESTION);

  private static final Pattern PAGES = Pattern.compile("\"Shared (Hit|Read) Blocks\": \\d+");

  private String knownRoles = "{}";
  private long changes;
  private long mightyChanges;

  /**
   * Gives a text that differs from the last if there may have been a change. It is a transaction,
   * and must come after the snapshot of the hash that it goes with.
   */
  Supplier<String> ask(Batch batch) {
    batch.execute("BEGIN READ ONLY");
    batch.each(
        ASK_AGAIN, row -> mightyChanges += hasLookedUp(row.getString(1)) ? 1 : 0, knownRoles, true);
    batch.each(
        ASK_AGAIN, row -> changes += hasLookedUp(row.getString(1)) ? 1 : 0, knownRoles, false);
    batch.each(ASK_AFTER_NEW, row -> knownRoles = row.getString(1), knownRoles);
    batch.execute("SET LOCAL enable_seqscan = off");
    batch.execute("SET LOCAL enable_bitmapscan = off");
    batch.each(
        MEMBERSHIPS, row -> changes += Wire.hasTripped(row, 1) && row.getLong(4) != 0 ? 1 : 0);
    batch.execute("COMMIT");
    return this::text;
  }

  /** Counts a change that is no role's, but likewise leaves no row and may bear on any answer. */
  void addOther() {
    mightyChanges++;
  }

  /** What the last question gave. */
  String text() {
    return changes + mightyChanges + " ";
  }

  /** How many of those changes may have borne on tables that have no policies. */
  long mightyChanges() {
    return mightyChanges;
  }

  /** Whether any role may have been otherwise than two readings show. */
  public static boolean areBetween(ServerCatalog earlier, ServerCatalog later) {
    return !countIn(earlier).equals(countIn(later));
  }

  private static String countIn(ServerCatalog catalog) {
    String traces = TableTraces.in(catalog.fingerprint());
    return traces.substring(0, traces.indexOf(' ') + 1);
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
