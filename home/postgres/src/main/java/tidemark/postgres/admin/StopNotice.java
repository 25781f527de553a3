package tidemark.postgres.admin;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * An operator's word that PostgreSQL is about to stop. It travels as the name of a replication
 * connection of home's own role, which no client of the pool can open, and each cluster's leading
 * home node answers with the name of one of its own.
 *
 * @param longest for how long statements may wait; zero ends an earlier notice
 * @param dropsSlot for {@code pg_upgrade}, which refuses a slot that is behind
 */
public record StopNotice(long id, Duration longest, boolean dropsSlot) {
  public static final Duration LONGEST = Duration.ofMinutes(10);

  private static final Pattern NAME =
      Pattern.compile("tidemark pause (\\d{1,18}) (\\d{1,3}) (true|false)");
  private static final Duration LOOK_PERIOD = Duration.ofMillis(50);
  private static final Duration ANSWER_PATIENCE = Duration.ofSeconds(10);

  /** For the farthest site to hear, and for what it had sent by then to arrive. */
  private static final Duration SPREADING = Duration.ofSeconds(1);

  private static final Duration WRITERS_PATIENCE = Duration.ofSeconds(3);

  /** A leader that runs looks every second. */
  private static final Duration OTHER_CLUSTERS_PATIENCE = Duration.ofSeconds(3);

  /**
   * Returns once the sites obey it, and the writes that were under way have had time to end.
   *
   * @return false if some cluster that is set up has not answered
   */
  public boolean announce(PostgresUrl url) throws SQLException, InterruptedException {
    String name = "tidemark pause %d %d %b".formatted(id, longest.toSeconds(), dropsSlot);
    try (Link link = Link.openReplication(url, name, List.of())) {
      String answers =
          "(SELECT count(*) FROM pg_stat_activity WHERE usename = current_user AND application_name = '%s')"
              .formatted(answer());
      if (!await(link, answers + " > 0", ANSWER_PATIENCE)) {
        throw new SQLException("no home node has answered: one must be running, with this role");
      }
      String clusters =
          "(SELECT count(*) FROM pg_publication WHERE %s)".formatted(ClusterName.IS_PUBLICATION);
      boolean haveAllAnswered = await(link, answers + " >= " + clusters, OTHER_CLUSTERS_PATIENCE);
      if (longest.isZero()) {
        return haveAllAnswered;
      }
      Thread.sleep(SPREADING);
      String next =
          link.one("SELECT pg_snapshot_xmax(pg_current_snapshot())", row -> row.getString(1));
      await(
          link,
          "pg_snapshot_xmin(pg_current_snapshot()) >= '%s'".formatted(next),
          WRITERS_PATIENCE);
      String isDropped =
          "NOT EXISTS (SELECT FROM pg_replication_slots WHERE %s)".formatted(ClusterName.IS_SLOT);
      if (dropsSlot && !await(link, isDropped, ANSWER_PATIENCE)) {
        throw new SQLException("statements are paused, but home has not dropped its slot");
      }
      return haveAllAnswered;
    }
  }

  private static boolean await(Link link, String condition, Duration patience)
      throws SQLException, InterruptedException {
    for (long looks = patience.dividedBy(LOOK_PERIOD); looks > 0; looks--) {
      if (link.one("SELECT " + condition, row -> row.getBoolean(1))) {
        return true;
      }
      Thread.sleep(LOOK_PERIOD);
    }
    return false;
  }

  /** The newest that is being announced. */
  static Optional<StopNotice> find(Link link) throws SQLException {
    return link
        .list(
            """
            SELECT application_name FROM pg_stat_activity
            WHERE backend_type = 'walsender' AND usename = current_user AND datname = current_database()
            ORDER BY backend_start DESC
            """,
            row -> NAME.matcher(row.getString(1)))
        .stream()
        .filter(Matcher::matches)
        .findFirst()
        .map(
            name ->
                new StopNotice(
                    Long.parseLong(name.group(1)),
                    Duration.ofSeconds(Long.parseLong(name.group(2))),
                    Boolean.parseBoolean(name.group(3))));
  }

  void acknowledge(Link link) throws SQLException {
    link.execute("SET application_name = " + Link.literal(answer()));
  }

  private String answer() {
    return "tidemark heard " + id;
  }
}
