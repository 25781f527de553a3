package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.connect.Link;

/** Finds the standbys for which PostgreSQL's settings make the mirror wait. */
public final class Holdups {
  private static final String SLOTS = "synchronized_standby_slots";

  /** Those that the setting lists, and whether each has a standby connected. */
  private static final String LISTED =
      """
      SELECT name, EXISTS (
        SELECT FROM pg_replication_slots WHERE slot_name = name AND slot_type = 'physical' AND active)
      FROM regexp_split_to_table(lower(current_setting(?, true)), '[\\s,"]+') name WHERE name <> ''
      """;

  private static final String OUR_WAITS =
      """
      SELECT wait_event FROM pg_stat_activity
      WHERE datname = current_database() AND starts_with(application_name, ?)
        AND wait_event IN ('WaitForStandbyConfirmation', 'SyncRep')
      """;

  private record Listed(String name, boolean isConnected) {}

  private final Link link;
  private final List<Listed> slots;

  public Holdups(Link link) throws SQLException {
    this.link = link;
    slots = link.list(LISTED, row -> new Listed(row.getString(1), row.getBoolean(2)), SLOTS);
  }

  /** What could hold the stream, in a whole sentence; null if nothing could. */
  public @Nullable String risk() {
    return slots.isEmpty()
        ? null
        : "The stream waits for the standbys in %s, so all reads are passed through while one of them is down."
            .formatted(SLOTS);
  }

  /** What holds it for as long as nobody acts, or null. */
  public @Nullable Lack lack() {
    List<String> absent =
        slots.stream().filter(slot -> !slot.isConnected).map(Listed::name).toList();
    return absent.isEmpty()
        ? null
        : new Lack(
            "the stream waits for %s in %s, which no standby is using"
                .formatted(String.join(" and ", absent), SLOTS),
            "start that standby, or take its slot out of the setting and reload");
  }

  /** What the mirror waits for just now, or null. A healthy one waits too, but briefly. */
  @Nullable String current() throws SQLException {
    Lack lack = lack();
    if (lack != null) {
      return lack.toString();
    }
    if (slots.isEmpty() && link.setting("synchronous_standby_names").isEmpty()) {
      return null;
    }
    List<String> waits = link.list(OUR_WAITS, row -> row.getString(1), Requirements.OUR_NAME);
    if (waits.isEmpty()) {
      return null;
    }
    return waits.contains("SyncRep")
        ? "commits wait for a standby in synchronous_standby_names"
        : "the stream waits for a standby in " + SLOTS;
  }
}
