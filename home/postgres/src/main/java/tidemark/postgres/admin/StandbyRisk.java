package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * Something about a listed standby that does no harm yet, but will at a failover or a restart.
 *
 * @param what a whole sentence, as the advice is
 */
public record StandbyRisk(Kind kind, String host, String what, String advice) {
  /** A refusal for want of a free connection is likely with fewer than these. */
  private static final int FEW_CONNECTIONS = 5;

  public enum Kind {
    REFUSES_HOME,
    CANNOT_BE_FOLLOWED,
    LACKS_SLOT
  }

  /** Logs in at each host anew, since an open connection outlives its right to be there. */
  public static List<StandbyRisk> find(PostgresUrl url) {
    List<StandbyRisk> risks = new ArrayList<>();
    for (Host host : url.hosts().size() > 1 ? url.hosts() : List.<Host>of()) {
      try (Link link = Link.openUnguarded(url, host)) {
        if (holds(link, "pg_is_in_recovery()")) {
          risks.addAll(at(link, host.toString()));
        }
        link.hangUp();
      } catch (SQLException e) {
        if (HostWatch.isRefusal(e)) {
          risks.add(
              refusal(
                  host.toString(), "refuses home's new logins (%s)".formatted(Link.describe(e))));
        }
      }
    }
    return risks;
  }

  private static StandbyRisk refusal(String host, String what) {
    return new StandbyRisk(
        Kind.REFUSES_HOME,
        host,
        "%s %s.".formatted(host, what),
        "If a standby refuses home when it next connects there, all statements fail, since it may have been promoted. Mend that, or take it out of the URL.");
  }

  private static List<StandbyRisk> at(Link standby, String host) throws SQLException {
    List<StandbyRisk> risks = new ArrayList<>();
    if (holds(
        standby,
        """
        current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
          - (SELECT count(*) FROM pg_stat_activity WHERE datid IS NOT NULL) < %d
        """
            .formatted(FEW_CONNECTIONS))) {
      risks.add(refusal(host, "has hardly a connection free"));
    }
    if (!standby.setting("wal_level").equals("logical")) {
      risks.add(
          new StandbyRisk(
              Kind.CANNOT_BE_FOLLOWED,
              host,
              "wal_level is not logical on the standby %s.".formatted(host),
              "After a failover to it, all reads would go to PostgreSQL. Set that there, and restart it."));
    }
    if (!inheritsSlot(standby)) {
      risks.add(
          new StandbyRisk(
              Kind.LACKS_SLOT,
              host,
              "The standby %s has no synchronised copy of Tidemark's slot.".formatted(host),
              "After a failover to it, each table is passed through until it has been compared. "
                  + toInheritSlot(standby)));
    }
    return risks;
  }

  /** A copy that PostgreSQL has yet to bring up to date is temporary, and a promotion drops it. */
  private static boolean inheritsSlot(Link standby) throws SQLException {
    Slot slot = Slot.of(standby);
    Slot.State state = slot.state();
    return state != null
        && state.isUsable()
        && holds(
            standby,
            "NOT bool_or(temporary) FROM pg_replication_slots WHERE slot_name = "
                + Link.literal(slot.name()));
  }

  private static String toInheritSlot(Link standby) throws SQLException {
    if (holds(standby, "current_setting('server_version_num')::int < 170000")) {
      return "Before PostgreSQL 17 only a failover tool can copy a slot, as Patroni does for its permanent slots.";
    }
    List<String> unset = new ArrayList<>();
    for (String name :
        List.of("sync_replication_slots", "hot_standby_feedback", "primary_slot_name")) {
      if (List.of("", "off").contains(standby.setting(name))) {
        unset.add(name);
      }
    }
    return unset.isEmpty()
        ? "It should get one once home has made the slot, if its primary_conninfo has a dbname."
        : "Set %s there, and a dbname in its primary_conninfo.".formatted(String.join(", ", unset));
  }

  private static boolean holds(Link link, String condition) throws SQLException {
    return link.one("SELECT " + condition, row -> row.getBoolean(1));
  }

  public void writeTo(ByteWriter out) {
    out.string(kind.name()).string(host).string(what).string(advice);
  }

  public static StandbyRisk readFrom(ByteReader in) {
    return new StandbyRisk(Kind.valueOf(in.string()), in.string(), in.string(), in.string());
  }
}
