package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.connect.Link;

/**
 * A cluster's replication slot. Its name is fixed, so a home that is replaced leaves none behind.
 */
public final class Slot {
  /** Where the server sets no limit, ours is this many times {@code max_wal_size}. */
  static final int LIMIT_IN_WAL_SIZES = 8;

  private static final int END_MILLIS = 2_000;
  private static final int LOOK_MILLIS = 4;
  private static final String END_OF_WAL =
      "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END";

  /**
   * How it stands.
   *
   * @param isUsable false once the server has given up the WAL that it needs
   * @param holder the process that is reading it, or 0
   */
  public record State(boolean isUsable, long confirmedPosition, int holder, String holderName) {}

  /**
   * What it costs the server, in bytes of WAL.
   *
   * @param lagBytes written since the last position that home has confirmed
   * @param retainedBytes kept on the disk for its sake
   * @param limitBytes beyond this the slot is given up, by the server or else by home
   */
  public record Usage(long lagBytes, long retainedBytes, long limitBytes) {
    public static final Usage NONE = new Usage(0, 0, 0);
  }

  private final Link link;
  private final String name;

  private Slot(Link link, String name) {
    this.link = link;
    this.name = name;
  }

  public static Slot of(Link link) throws SQLException {
    return new Slot(
        link,
        link.one(
            "SELECT '%s' || oid FROM pg_database WHERE datname = current_database()"
                .formatted(link.cluster().slotPrefix()),
            row -> row.getString(1)));
  }

  /** That of any database on the same server. */
  public static Slot of(Link link, long database) {
    return new Slot(link, link.cluster().slotPrefix() + database);
  }

  public String name() {
    return name;
  }

  /** The id of its database. */
  public long database() {
    return Long.parseLong(name.substring(name.lastIndexOf('_') + 1));
  }

  /** Null if it does not exist. */
  public @Nullable State state() throws SQLException {
    List<State> found =
        link.list(
            """
            SELECT wal_status <> 'lost' AND to_jsonb(s) ->> 'invalidation_reason' IS NULL,
              (confirmed_flush_lsn - '0/0')::int8, active_pid, coalesce(application_name, '')
            FROM pg_replication_slots s LEFT JOIN pg_stat_activity ON pid = active_pid
            WHERE slot_name = ?
            """,
            row -> new State(row.getBoolean(1), row.getLong(2), row.getInt(3), row.getString(4)),
            name);
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Whether PostgreSQL keeps it as the copy of a primary's, and lets nobody drop it. */
  boolean isSynchronized() throws SQLException {
    return link.one(
        "SELECT EXISTS (SELECT FROM pg_replication_slots s WHERE slot_name = ? AND to_jsonb(s) @> '{\"synced\": true}')",
        row -> row.getBoolean(1),
        name);
  }

  Usage usage() throws SQLException {
    return link.one(
        """
        SELECT (%2$s - min(confirmed_flush_lsn))::int8,
          (%2$s - min(restart_lsn))::int8,
          CASE current_setting('max_slot_wal_keep_size')
            WHEN '-1' THEN %1$d * pg_size_bytes(current_setting('max_wal_size'))
            ELSE pg_size_bytes(current_setting('max_slot_wal_keep_size')) END
        FROM pg_replication_slots WHERE slot_name = ?
        """
            .formatted(LIMIT_IN_WAL_SIZES, END_OF_WAL),
        row -> new Usage(row.getLong(1), row.getLong(2), row.getLong(3)),
        name);
  }

  /**
   * Waits for every open transaction that has written. The SQL function would hold a snapshot
   * meanwhile, for which {@code CREATE INDEX CONCURRENTLY} would wait in turn. From version 17 a
   * standby can inherit the slot.
   */
  public void create(Link replication, int serverVersion) throws SQLException {
    replication.executePatiently(
        "CREATE_REPLICATION_SLOT %s LOGICAL pgoutput (SNAPSHOT 'nothing'%s)"
            .formatted(name, serverVersion >= 17_0000 ? ", FAILOVER" : ""));
  }

  public void drop() throws SQLException {
    link.list(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        _ -> true,
        name);
  }

  /** Does what the server would if it had a limit. The mirror then finds the slot lost. */
  boolean dropIfOver(Usage usage) throws SQLException {
    if (usage.retainedBytes <= usage.limitBytes
        || !link.setting("max_slot_wal_keep_size").equals("-1")) {
      return false;
    }
    State state = state();
    if (state != null && state.holder != 0) {
      evict(state.holder);
    }
    drop();
    return true;
  }

  /** Likewise, unless it is in use. */
  public boolean dropIfUnusedAndOver() throws SQLException {
    State state = state();
    return state != null && state.holder == 0 && dropIfOver(usage());
  }

  /** The roles on which the right to have a slot may rest. Managed services give it by a group. */
  public List<Long> grounds() throws SQLException {
    return link.list(
        """
        SELECT oid FROM pg_roles WHERE rolname = current_user AND (rolsuper OR rolreplication)
        UNION ALL SELECT roleid FROM pg_auth_members
          WHERE member = (SELECT oid FROM pg_roles WHERE rolname = current_user)
        """,
        row -> row.getLong(1));
  }

  /** Tries that on a slot which does not exist, and so leaves an error in the server's log. */
  public boolean mayBeDropped() throws SQLException {
    try {
      link.execute("SELECT pg_drop_replication_slot('tidemark_checks_its_right')");
      return true;
    } catch (SQLException e) {
      return switch (String.valueOf(e.getSQLState())) {
        case "42704" -> true;
        case "42501" -> false;
        default -> throw e;
      };
    }
  }

  /** The server could wait for the process itself, but it would look only every 100 ms. */
  public void evict(int holder) throws SQLException {
    link.one("SELECT pg_terminate_backend(?)", _ -> true, holder);
    for (int waitedMillis = 0; waitedMillis < END_MILLIS; waitedMillis += LOOK_MILLIS) {
      State state = state();
      if (state == null || state.holder != holder) {
        return;
      }
      link.one("SELECT pg_sleep(? / 1000.0)", _ -> true, LOOK_MILLIS);
    }
  }
}
