package tidemark.postgres.connect;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ServerRecord;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * A home node's copy of the cluster's {@link ServerRecord}, and which hosts that admits.
 *
 * <p>A node with an empty folder reads the record from its server, which may be the wrong one. So
 * it keeps that record only once a cache or another home node has shown the same, and until then
 * takes theirs in its place. Commands have no record, since they must work on any server. Its
 * {@link PrimaryChoice} guards it.
 */
final class Membership {
  private @Nullable PostgresUrl served;
  private @Nullable ServerRecord record;
  private boolean isKept;

  void serve(PostgresUrl url) {
    served = url;
  }

  /** Null unless this is a home node. */
  @Nullable PostgresUrl served() {
    return served;
  }

  @Nullable ServerRecord record() {
    return record;
  }

  @Nullable ServerRecord keptRecord() {
    return isKept ? record : null;
  }

  /** Gives false if the node's seat is another cluster's. */
  boolean takeKept(ServerRecord kept, @Nullable PrimaryRecord seat) {
    if (isKept) {
      takeIfNewer(kept);
      return true;
    }
    boolean isOwnSeat =
        record == null
            ? seat == null || kept.hosts().contains(seat.host())
            : !kept.isOfAnotherClusterThan(record);
    record = record != null && record.replaces(kept) ? record : kept;
    isKept = true;
    return isOwnSeat;
  }

  /** Gives whether another node's seat, which comes with that record, is this cluster's. */
  boolean takeFromNode(@Nullable ServerRecord told) {
    if (record == null || told == null) {
      return record == null && told == null;
    }
    takeIfNewer(told);
    return !told.isOfAnotherClusterThan(record);
  }

  /** The seat that a server holds, unless that says nothing of this cluster's primary. */
  @Nullable PrimaryRecord believableSeat(Host host, Primary primary) {
    PrimaryRecord seat = primary.seat();
    if (seat == null || isForeign(primary)) {
      return null;
    } else if (served == null) {
      return seat.with(null);
    } else if (seat.record() != null) {
      takeIfNewer(seat.record());
      return seat;
    } else if (record != null) {
      return lists(host.toString()) && (lists(seat.host()) || primary.isUsedRun()) ? seat : null;
    }
    // Setup may have reached the server by another name.
    return seat.wasUsed() || served.listed(seat.host()).isPresent() ? seat : null;
  }

  private void takeIfNewer(ServerRecord other) {
    record = other.replaces(record) ? other : record;
  }

  boolean isForeign(Primary primary) {
    return primary.seat() != null
        && record != null
        && record.isOfAnotherClusterThan(primary.seat().record());
  }

  /** Whether a primary that does not have the seat may be the right one all the same. */
  boolean mayRival(Primary primary, PrimaryRecord seat) {
    if (isForeign(primary)) {
      return !isKept;
    }
    return !primary.server().equals(seat.server())
        && primary.isLaterThan(seat)
        && !primary.isPassedBy(seat);
  }

  /** Whether the seat may name this host. Any other is at most a second name of its server. */
  boolean mayRule(Host host) {
    return record == null || lists(host.toString());
  }

  private boolean lists(String host) {
    return record != null && record.hosts().contains(host);
  }

  List<Host> unlistedHosts() {
    return served == null ? List.of() : served.hosts().stream().filter(it -> !mayRule(it)).toList();
  }

  /**
   * Why a host is not the cluster's; null if it is.
   *
   * @param found null unless it was a primary when it last answered
   */
  @Nullable String estrangement(Host host, @Nullable Primary found, @Nullable PrimaryRecord seat) {
    if (served == null) {
      return null;
    }
    boolean isSeatsRun =
        seat != null
            && found != null
            && found.server().equals(seat.server())
            && (record == null || seat.reign().adoption() >= record.generation());
    if (record == null) {
      return seat == null || isSeatsRun || served.listed(seat.host()).isPresent()
          ? null
          : refusal(host, "its database was last used at " + seat.host(), "");
    }
    boolean isForeign = found != null && isForeign(found);
    if (!isForeign
        && record.database().equals(served.database())
        && (mayRule(host) || isSeatsRun)) {
      return null;
    }
    String own = String.join(",", record.hosts()) + "/" + record.database();
    String id = " --id=" + record.id();
    if (isForeign) {
      return refusal(host, "it holds the record of another cluster than that of " + own, id);
    }
    boolean holdsRecord = found != null && found.seat() != null && found.seat().record() != null;
    return refusal(host, "the cluster's record lists only " + own, holdsRecord ? "" : id);
  }

  private String refusal(Host host, String why, String option) {
    return ("%s/%s is not used, since %s. Give every home node the same --postgres. To move the cluster there, run"
            + " `tidemark postgres adopt%s` with home's URL. To give a copy a cluster of its own, run `postgres remove` on it")
        .formatted(host, served == null ? "" : served.database(), why, option);
  }
}
