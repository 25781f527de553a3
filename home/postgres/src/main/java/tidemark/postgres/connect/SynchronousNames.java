package tidemark.postgres.connect;

import java.sql.SQLException;
import java.util.List;

/**
 * Finds a name in {@code synchronous_standby_names} that every copy of the primary has by default.
 * A site's standby would then confirm commits in the place of the one that a failover promotes.
 */
public final class SynchronousNames {
  private static final String DEFAULTS =
      """
      SELECT name FROM unnest(ARRAY['walreceiver', current_setting('cluster_name')]) AS name
      WHERE lower(name) IN (SELECT lower(btrim(listed[1], '"')) FROM regexp_matches(
        current_setting('synchronous_standby_names'), '"[^"]*"|[^[:space:],()]+', 'g') AS listed)
      """;

  private static final String SENDERS =
      """
      SELECT coalesce(slot_name::text, quote_literal(application_name))
      FROM pg_stat_replication LEFT JOIN pg_replication_slots ON pid = active_pid AND NOT temporary
      WHERE application_name IN (%s)
      """
          .formatted(DEFAULTS);

  private SynchronousNames() {}

  /** The standbys that have such a name, each by its slot, or else by that name in quotes. */
  public static List<String> sendersByDefault(Link primary) throws SQLException {
    return primary.list(SENDERS, row -> row.getString(1));
  }

  /** In whole sentences, for an operator who has yet to make a site's standby. */
  public static List<String> risks(Link primary) throws SQLException {
    return primary.list(
        DEFAULTS,
        row ->
            ("synchronous_standby_names has %s, which is a standby's name by default. A site's"
                    + " standby of that name would confirm commits, which a failover can then lose."
                    + " Give each standby its own application_name, and list only those at home.")
                .formatted(row.getString(1)));
  }
}
