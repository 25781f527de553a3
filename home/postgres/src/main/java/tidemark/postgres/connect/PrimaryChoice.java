package tidemark.postgres.connect;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.HomePrimary;
import tidemark.core.Reign;
import tidemark.core.ServerRecord;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * Which of a URL's hosts may be used: those that lead to the server with the highest {@link
 * PrimaryRecord} that this node has heard of. The seat moves by an adoption, or to a promoted
 * standby that the cluster's {@link ServerRecord} lists. A primary that has been replaced does not
 * know it, so none is used while another host {@linkplain #doubt may have taken over}. Thread-safe.
 */
public final class PrimaryChoice {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryChoice.class);
  private static final String REMEDY =
      "run `tidemark postgres adopt` with a URL of that host alone";

  /** What a look has found a host to be. One that is down, silent or refuses us has none. */
  enum Role {
    PRIMARY,
    STANDBY
  }

  public final Connections connections = new Connections(this::allows);
  public final Witness witness = new Witness();
  private final Membership membership = new Membership();
  private final List<Standby> standbys = new CopyOnWriteArrayList<>();
  private final Map<Host, Role> roles = new HashMap<>();

  /** Each host that was a primary when it last answered, so that an outage settles nothing. */
  private final Map<Host, Primary> found = new LinkedHashMap<>();

  /** What each host has said that runs, but refuses the watch's login or its query. */
  private final Map<Host, String> refusals = new LinkedHashMap<>();

  /** Null except while a {@link HostWatch} starts. */
  private @Nullable Map<Host, Primary> firstLooks;

  /** Primaries that were found together, and that nothing tells apart. */
  private List<Host> twins = List.of();

  private @Nullable PrimaryRecord seat;
  private volatile @Nullable String estrangement;
  private volatile Runnable onChange = () -> {};

  public synchronized boolean allows(Host host) {
    return seat == null
        ? membership.served() == null && doubt(host) == null
        : hasSeat(host) && doubt(host) == null;
  }

  private boolean hasSeat(Host host) {
    if (seat == null || whyNotOurs(host) != null) {
      return false;
    }
    return roles.get(host) == Role.PRIMARY
        ? seen(host).server().equals(seat.server())
        : seat.host().equals(host.toString());
  }

  private @Nullable String whyNotOurs(Host host) {
    return membership.estrangement(host, found.get(host), seat);
  }

  /** Why another host may have taken over from this one; null if none can have. */
  private @Nullable String doubt(Host host) {
    if (!twins.isEmpty()) {
      return "%s were all primaries as home started, so one is a copy. Make that a standby. To use one of them, %s"
          .formatted(twins, REMEDY);
    }
    for (Host other : found.keySet()) {
      if (seat != null && !other.equals(host) && membership.mayRival(seen(other), seat)) {
        return "%s may have taken over from %s. Make one of them a standby. To use either, %s"
            .formatted(other, seat.host(), REMEDY);
      }
    }
    for (Host other : refusals.keySet()) {
      // A former primary is often fenced in that way.
      if (!other.equals(host) && (seat == null || !seat.former().contains(other.toString()))) {
        return "%s may have taken over from %s, and does not let home ask: %s. Mend that, or take it out of the URL"
            .formatted(other, host, refusals.get(other));
      }
    }
    return null;
  }

  /** Why no server that runs is used; null if one is, or none runs. */
  public synchronized @Nullable String objection() {
    if (running().anyMatch(this::allows)) {
      return null;
    }
    return Stream.of(
            Stream.ofNullable(estrangement),
            running().filter(host -> seat == null || hasSeat(host)).map(this::doubt),
            refusals.keySet().stream().map(this::doubt),
            running().map(this::whyUnseated))
        .flatMap(reasons -> reasons.filter(Objects::nonNull))
        .findFirst()
        .orElse(
            seat == null && membership.served() != null
                ? "no host has answered as a primary"
                : null);
  }

  private @Nullable String whyUnseated(Host host) {
    if (seat == null) {
      return null;
    }
    return seat.former().contains(host.toString()) || seat.reign().follows(seen(host).reign())
        ? "%s is not used, since %s has replaced it. To go back to it, %s"
            .formatted(host, seat.host(), REMEDY)
        : "%s is not used, since nothing shows that it has taken over from %s, and it may be a copy that lacks later writes. To use it, %s"
            .formatted(host, seat.host(), REMEDY);
  }

  /** Why this node must take no part: its URL leads only to a primary that is not the cluster's. */
  public @Nullable String estrangement() {
    return estrangement;
  }

  /** Whether a host that refuses the watch may have taken over. */
  public synchronized boolean isInDoubt() {
    return !refusals.isEmpty() && running().anyMatch(host -> doubt(host) != null);
  }

  /** Whether a host may be used, by what every standby within reach says after this call. */
  public CompletableFuture<Boolean> confirm(Host host) {
    return CompletableFuture.allOf(
            standbys.stream().map(Standby::ask).toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> allows(host));
  }

  void watchWith(Standby standby) {
    standbys.add(standby);
  }

  /** From now on the record binds this node, and a host is not tried until it has been seen. */
  synchronized void serve(PostgresUrl url) {
    membership.serve(url);
  }

  /** Whether this is the lone host of a home node's URL, which no watch looks at. */
  synchronized boolean isUnwatched(PostgresUrl url) {
    PostgresUrl served = membership.served();
    return served != null && served.hosts().size() == 1 && served.database().equals(url.database());
  }

  synchronized boolean isLoneStandby() {
    PostgresUrl served = membership.served();
    return served != null && isUnwatched(served) && roles.containsValue(Role.STANDBY);
  }

  /** Primaries are judged only at {@link #endFirstLooks}, so that the quickest gains nothing. */
  synchronized void beginFirstLooks() {
    firstLooks = new LinkedHashMap<>();
  }

  void endFirstLooks() {
    change(
        () -> {
          Map<Host, Primary> looks = Objects.requireNonNull(firstLooks);
          firstLooks = null;
          looks.forEach(this::takeSeatOf);
          twins = Primary.twinsAmong(looks, seat);
          looks.entrySet().stream()
              .sorted(Comparator.comparing(look -> !look.getValue().hasSlot()))
              .forEach(look -> judge(look.getKey(), look.getValue()));
        });
  }

  void onPrimary(Host host, Primary primary) {
    change(
        () -> {
          if (firstLooks != null) {
            firstLooks.put(host, primary);
          } else {
            takeSeatOf(host, primary);
            judge(host, primary);
          }
        });
  }

  private void takeSeatOf(Host host, Primary primary) {
    PrimaryRecord shown = membership.believableSeat(host, primary);
    if (shown != null) {
      merge(shown);
      // A home node has used this very run since it restarted, which no copy of it can show.
      if (primary.isUsedRun() && seat != null && seat.isAlike(shown) && !isSeatRunning()) {
        seat = seat.movedTo(shown.host(), shown.server(), shown.reign(), 0);
      }
    }
  }

  private void merge(PrimaryRecord told) {
    PrimaryRecord own = seat;
    if (told.outranks(own)) {
      twins = List.of();
      seat = own == null ? told : told.after(own);
      if (own != null && told.reign().adoption() > own.reign().adoption()) {
        seat = seat.past(latestTimeline(own, told.reign().system()));
      }
    } else if (own != null && told.reign().equals(own.reign())) {
      seat = own.past(told.passedTimeline());
    }
  }

  private long latestTimeline(PrimaryRecord own, long system) {
    return Stream.concat(Stream.of(own.reign()), found.values().stream().map(Primary::reign))
        .filter(reign -> reign.system() == system)
        .mapToLong(Reign::timeline)
        .reduce(own.passedTimeline(), Math::max);
  }

  private void judge(Host host, Primary primary) {
    found.put(host, primary);
    refusals.remove(host);
    boolean isPromoted = roles.put(host, Role.PRIMARY) == Role.STANDBY;
    String name = host.toString();
    if (whyNotOurs(host) != null || !membership.mayRule(host)) {
      return;
    } else if (seat == null) {
      seat = twins.isEmpty() ? new PrimaryRecord(name, primary.server(), primary.reign()) : null;
      return;
    }
    Host sitting = seatsHost().orElse(null);
    boolean isSameHost = seat.host().equals(name);
    if (!isSameHost && primary.succeeds(seat, isPromoted, sitting == null ? null : seen(sitting))) {
      seat = seat.movedTo(name, primary.server(), primary.reign(), 1);
      twins = List.of();
    } else if (primary.server().equals(seat.server())) {
      // The server may have left its former address.
      boolean stays = sitting != null && !isSameHost && hasSeat(sitting);
      seat = stays ? seat : seat.movedTo(name, primary.server(), primary.reign(), 0);
    } else if (isSameHost && (primary.isLaterThan(seat) || !isSeatRunning())) {
      int steps = primary.continues(seat) ? 0 : 1;
      seat = seat.movedTo(name, primary.server(), primary.reign(), steps);
    }
  }

  private Optional<Host> seatsHost() {
    return running().filter(host -> seat != null && seat.host().equals(host.toString())).findAny();
  }

  private boolean isSeatRunning() {
    return running().anyMatch(this::hasSeat);
  }

  void onLook(Host host, @Nullable Role role) {
    change(
        () -> {
          forget(host);
          if (role != null) {
            roles.put(host, role);
            found.remove(host);
            List<Host> left = twins.stream().filter(twin -> !twin.equals(host)).toList();
            twins = left.size() > 1 ? left : List.of();
          }
        });
  }

  void onRefused(Host host, String error) {
    change(
        () -> {
          forget(host);
          refusals.put(host, error);
        });
  }

  private void forget(Host host) {
    roles.remove(host);
    refusals.remove(host);
    if (firstLooks != null) {
      firstLooks.remove(host);
    }
  }

  /** Takes up the seat that an earlier process or another node knew, if it is this cluster's. */
  void learn(PrimaryRecord told) {
    change(
        () -> {
          if (membership.takeFromNode(told.record())) {
            merge(told);
          }
        });
  }

  /** Takes up the record that this node's folder, a cache or another home node has kept. */
  public void onKeptRecord(ServerRecord kept) {
    if (!kept.equals(keptRecord())) {
      change(() -> seat = membership.takeKept(kept, seat) ? seat : null);
      witness.onFound();
    }
  }

  private void change(Runnable step) {
    boolean isChanged;
    synchronized (this) {
      PrimaryRecord before = seat();
      ServerRecord kept = keptRecord();
      step.run();
      Stream<Host> refused = isSeatRunning() ? Stream.of() : running();
      estrangement = refused.map(this::whyNotOurs).filter(Objects::nonNull).findAny().orElse(null);
      isChanged = !Objects.equals(before, seat()) || !Objects.equals(kept, keptRecord());
      if (before != null && seat != null && !before.host().equals(seat.host())) {
        LOG.warn("Not using {}, but {}", before.host(), seat.host());
      }
    }
    connections.endForbidden();
    if (isChanged) {
      onChange.run();
    }
  }

  void onChange(Runnable listener) {
    onChange = listener;
  }

  /** Null until a primary has been seen or heard of. */
  public synchronized @Nullable PrimaryRecord seat() {
    return seat == null ? null : seat.with(record());
  }

  public synchronized @Nullable ServerRecord record() {
    return membership.record();
  }

  /** The same, but null while only this node's own server has shown it. */
  public synchronized @Nullable ServerRecord keptRecord() {
    return membership.keptRecord();
  }

  /** What caches with two homes are told. */
  public synchronized @Nullable HomePrimary standing() {
    String id = Optional.ofNullable(record()).map(ServerRecord::id).orElse("");
    if (seat != null && isSeatRunning()) {
      return new HomePrimary(id, seat.reign().adoption(), /* hasSeat= */ true);
    }
    return running()
        .filter(host -> whyNotOurs(host) != null && !membership.isForeign(seen(host)))
        .map(host -> new HomePrimary(id, seen(host).reign().adoption(), false))
        .findFirst()
        .orElse(null);
  }

  /** One host for each server that runs as a primary, unless another has a later timeline. */
  public synchronized List<Host> primaries() {
    Map<String, Host> byServer = new LinkedHashMap<>();
    running()
        .filter(host -> seat == null || hasSeat(host) || !seat.reign().follows(seen(host).reign()))
        .forEach(host -> byServer.putIfAbsent(seen(host).server(), host));
    return List.copyOf(byServer.values());
  }

  /** Those that run as primaries beside the one in use, or in its place, and are other servers. */
  public synchronized List<Host> unusedPrimaries() {
    return running().filter(host -> seat != null && !hasSeat(host)).toList();
  }

  /** The URL's hosts that could not take over from the one in use, as the record lacks them. */
  public synchronized List<Host> unlistedHosts() {
    return isSeatRunning() ? membership.unlistedHosts() : List.of();
  }

  private Stream<Host> running() {
    return found.keySet().stream().filter(host -> roles.get(host) == Role.PRIMARY);
  }

  private Primary seen(Host host) {
    return Objects.requireNonNull(found.get(host));
  }
}
