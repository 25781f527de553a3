package tidemark.standby;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.SynchronousNames;

/**
 * What a standby's own settings must be, whatever the primary's are. A reload begins an era, and so
 * has them read again before the next query.
 *
 * @param faults each finishes "The standby does not answer, as ..."
 * @param sender how the primary may know it: by its slot, or else by its default name in quotes
 */
record Fitness(List<String> faults, String sender) {
  /** A key of what home says of the primary, whose value is {@link #synchronousByChance}. */
  static final String SYNCHRONOUS_SENDERS = "synchronous senders";

  /**
   * Without feedback the primary reuses what a query still needs, and some kinds of index log no
   * conflict for that. The others have a server pass over damaged pages.
   */
  private static final String FAULTS =
      """
      SELECT format('its %s is not %s', name, needed)
      FROM (VALUES ('hot_standby_feedback', 'on'), ('ignore_checksum_failure', 'off'),
        ('ignore_invalid_pages', 'off'), ('zero_damaged_pages', 'off')) AS needs (name, needed)
      WHERE current_setting(name) <> needed
      UNION ALL SELECT 'its wal_receiver_status_interval is 0, so it sends no feedback'
      WHERE current_setting('wal_receiver_status_interval') = '0'
      """;

  /** An ordinary role cannot read the name in {@code primary_conninfo}. */
  private static final String SENDER =
      """
      SELECT coalesce(nullif(current_setting('primary_slot_name'), ''),
        quote_literal(coalesce(nullif(current_setting('cluster_name'), ''), 'walreceiver')))
      """;

  static Fitness of(Link standby) throws SQLException {
    return new Fitness(
        standby.list(FAULTS, row -> row.getString(1)),
        standby.one(SENDER, row -> row.getString(1)));
  }

  /**
   * The senders of the standbys that may confirm commits under a name that every copy of the
   * primary has. A site's would confirm them in the place of the one that a failover promotes.
   */
  static String synchronousByChance(Link primary) throws SQLException {
    return String.join("\n", SynchronousNames.sendersByDefault(primary));
  }

  /** Throws the first fault. */
  void require(Map<String, String> primary) {
    if (!faults.isEmpty()) {
      throw Refusals.because(faults.getFirst());
    }
    if (primary.getOrDefault(SYNCHRONOUS_SENDERS, "").lines().anyMatch(sender::equals)) {
      throw Refusals.because(
          "synchronous_standby_names has its default name, so it may confirm the primary's commits;"
              + " give it a slot, and an application_name of its own in primary_conninfo");
    }
  }
}
