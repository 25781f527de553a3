package tidemark.postgres.connect;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reign;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * Which of a URL's hosts may be used. A primary that has been replaced does not know it, and goes
 * on answering reads with its old rows. Only its successor's later timeline gives it away. Until a
 * {@link HostWatch} has found a primary, every host may be tried.
 *
 * <p>A copy that is started as a primary has no later timeline, and looks just like the real one.
 * So a host takes over only with some sign that it has the right, such as an operator's adoption:
 * see {@link #mayBegin} and {@link Seat}.
 *
 * <p>A host that runs but turns the watch away could be that successor. So no other is used until
 * it lets the watch in.
 *
 * <p>A host's name or address may also be moved to another server, while connections to the old one
 * live on. Those are closed once a new connection has shown that. Thread-safe.
 */
public final class PrimaryChoice {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryChoice.class);

  private static final String REMEDY =
      "run `tidemark postgres adopt` with a URL of that host alone";

  /**
   * What a look at a primary has shown.
   *
   * @param server its run
   * @param hasSlot whether it has Tidemark's, which no base backup and no rewound server does
   * @param hasSeat whether it has a {@link Seat} that was ever used
   * @param usedAt the listed host at which its {@link Seat} says that home used it in this reign
   * @param isUsedRun whether that names this very run
   */
  record Primary(
      String server,
      Reign reign,
      boolean hasSlot,
      boolean hasSeat,
      @Nullable Host usedAt,
      boolean isUsedRun) {}

  /** What is to outlast a restart about a host that has been a primary. */
  record Past(Reign reign, @Nullable Host successor) {}

  /** Names are cached, so for a while a moved one may lead to either server. */
  private static final long DISPLACED_NANOS = TimeUnit.SECONDS.toNanos(60);

  /**
   * The watch dials every second, but a dial of a silent server fails only after many more. This
   * must stay below the 5 s after which caches take a running primary for an unfenced one.
   */
  private static final long RUNNING_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Dialled(String server, Reign reign, long nanos) {}

  /** The server is empty until it is known. */
  private record Use(Host host, String server, Runnable end) {}

  /** As each host was when it was last seen as a primary, so that an outage revives nobody. */
  private final Map<Host, Reign> reigns = new HashMap<>();

  /** What a look has found a host to be. One that is down, silent or refuses us has none. */
  enum Role {
    PRIMARY,
    STANDBY
  }

  /** In the order in which they came within reach. */
  private final Map<Host, Role> roles = new LinkedHashMap<>();

  /**
   * Who has replaced a host in its last reign. The successor's own reign may stop showing that. A
   * {@linkplain #isBystander bystander} has itself here, as nobody is known to have replaced it.
   */
  private final Map<Host, Host> successors = new HashMap<>();

  /** The run of a primary to which each host last led. */
  private final Map<Host, Dialled> servers = new HashMap<>();

  /** What the watch last found at each primary. Several hosts may lead to one run. */
  private final Map<Host, Primary> watched = new HashMap<>();

  /** Runs to which their host no longer leads, and since when. */
  private final Map<String, Long> displaced = new HashMap<>();

  /** The last adoption that this process has read in a {@link Seat}, and not only been told of. */
  private long shownAdoption;

  /** The adoption that was in force when each host was last seen as a standby. */
  private final Map<Host, Long> standbyAdoptions = new HashMap<>();

  private boolean mustSeeFirst;
  private boolean isStarting;
  private final Map<Host, Primary> firstLooks = new LinkedHashMap<>();

  /** Primaries that were found together, and that nothing tells apart. */
  private final Set<Host> twins = new LinkedHashSet<>();

  private volatile String reachedServer = "";
  private volatile @Nullable Reign reachedReign;
  private volatile long reachedNanos;
  private boolean hasLearned;

  /** What each host has said that runs, but refuses the watch's login or its query. */
  private final Map<Host, String> refusals = new LinkedHashMap<>();

  private final Map<Object, Use> uses = new LinkedHashMap<>();

  private final List<Standby> standbys = new CopyOnWriteArrayList<>();

  private volatile Runnable onChange = () -> {};

  /**
   * Takes up what an earlier process or another home node knew. The first such word outweighs this
   * process's own looks, which will be repeated. Any other counts only for later timelines, and for
   * a successor whose reign is news.
   */
  void learn(Map<Host, Past> pasts) {
    synchronized (this) {
      Map<Host, Past> before = pasts();
      if (!hasLearned && !pasts.isEmpty()) {
        hasLearned = true;
        reigns.clear();
        successors.clear();
      }
      List<Host> incumbents = reigns.keySet().stream().filter(this::isIncumbent).toList();
      List<Host> upgraded =
          pasts.keySet().stream().filter(host -> isUpgradedSuccessor(host, pasts)).toList();
      List<Host> news =
          pasts.entrySet().stream()
              .filter(
                  each ->
                      isNews(each.getKey(), each.getValue().reign)
                          || upgraded.contains(each.getKey()))
              .map(Map.Entry::getKey)
              .toList();
      pasts.forEach(
          (host, past) -> {
            if (news.contains(host)) {
              reigns.put(host, past.reign);
              successors.compute(host, (_, _) -> past.successor);
            } else if (past.successor != null
                && (news.contains(past.successor) || isBystander(host))
                && past.reign.equals(reigns.get(host))) {
              successors.put(host, past.successor);
            }
          });
      for (Host successor : upgraded) {
        incumbents.stream()
            .filter(own -> !news.contains(own))
            .forEach(own -> successors.putIfAbsent(own, successor));
      }
      noteSuccessors();
      if (before.equals(pasts())) {
        return;
      }
    }
    endForbiddenUses();
    onChange.run();
  }

  /** From now on no word outweighs this process's own looks. */
  public synchronized void trustOwnLooks() {
    hasLearned = true;
  }

  synchronized boolean isOutdatedBy(Map<Host, Past> pasts) {
    List<Reign> own = reigns.keySet().stream().filter(this::isIncumbent).map(this::reign).toList();
    return pasts.values().stream().anyMatch(past -> own.stream().allMatch(past.reign::follows))
        || pasts.keySet().stream().anyMatch(host -> isUpgradedSuccessor(host, pasts));
  }

  /**
   * Whether a word says that the very reigns in use here have ended, and that this host rules with
   * a system which is new to this node. An upgrade leaves no timeline to show that. If either node
   * has only set the other's primary aside, that system must also be the younger.
   */
  private boolean isUpgradedSuccessor(Host host, Map<Host, Past> pasts) {
    Past claimed = Objects.requireNonNull(pasts.get(host));
    boolean isKnown =
        reigns.values().stream().anyMatch(known -> known.system() == claimed.reign.system());
    Predicate<Host> hasEnded =
        own -> {
          Past past = pasts.get(own);
          return past != null
              && past.successor != null
              && (isYounger(claimed.reign, reign(own)) || !(isKnown || past.successor.equals(own)))
              && past.reign.equals(reign(own));
        };
    return claimed.successor == null
        && isNewSystem(claimed.reign)
        && reigns.keySet().stream().filter(this::isIncumbent).allMatch(hasEnded);
  }

  private boolean isNewSystem(Reign reign) {
    return !isFollowed(reign)
        && reigns.keySet().stream()
            .noneMatch(host -> !isBystander(host) && reign(host).system() == reign.system());
  }

  /**
   * Whether a host was set aside only for running beside the primary, with a system that is not
   * known to have ruled. That is a guess, which another node may know to be wrong.
   */
  private boolean isBystander(Host host) {
    return host.equals(successors.get(host));
  }

  /**
   * Whether a host runs beside the primary that this node knows, with a new system that other home
   * nodes have used. It may have taken over and been upgraded while this node was down.
   */
  private boolean mayBeUpgradedSuccessor(Host host) {
    Primary found = seen(host);
    return host.equals(found.usedAt)
        && !isIncumbent(host)
        && isNewSystem(found.reign)
        && sitting()
            .filter(known -> !found.reign.follows(reign(known)))
            .filter(known -> mayHaveBeenUsedAfter(host, known))
            .isPresent();
  }

  /** A system's id begins with the time of its making, so an upgrade gives a higher one. */
  private static boolean isYounger(Reign one, Reign other) {
    return Long.compareUnsigned(one.system(), other.system()) > 0;
  }

  /** The seat of the known one may be this node's own work. */
  private boolean mayHaveBeenUsedAfter(Host host, Host known) {
    Primary found = seen(host);
    return found.isUsedRun
        || (found.hasSeat && isYounger(found.reign, reign(known)))
        || (!seen(known).isUsedRun && !isBystander(host));
  }

  private Optional<Host> possibleUpgradedSuccessor() {
    return withRole(Role.PRIMARY).stream().filter(this::mayBeUpgradedSuccessor).findFirst();
  }

  private boolean isNews(Host host, Reign reign) {
    Reign own = reigns.get(host);
    if (own == null || reign.follows(own)) {
      return true;
    }
    // A reign from before an upgrade says nothing of one that has replaced the upgraded server.
    return own.system() != reign.system()
        && !own.follows(reign)
        && reigns.keySet().stream()
            .filter(this::isIncumbent)
            .map(this::reign)
            .anyMatch(reign::follows);
  }

  synchronized Map<Host, Past> pasts() {
    Map<Host, Past> pasts = new HashMap<>();
    reigns.forEach((host, reign) -> pasts.put(host, new Past(reign, successors.get(host))));
    return pasts;
  }

  private void noteSuccessors() {
    reigns.forEach(
        (host, own) ->
            reigns.forEach(
                (other, later) -> {
                  if (later.follows(own)) {
                    successors.put(host, other);
                  }
                }));
  }

  /** The run of a server to which the watch's last new connection led; empty if that failed. */
  public String reachedServer() {
    return reachedServer;
  }

  void onReached(String server, long nowNanos) {
    if (!server.equals(reachedServer)) {
      reachedReign = null;
    }
    reachedServer = server;
    reachedNanos = nowNanos;
  }

  /** That of the {@link #reachedServer}; null until its {@link Seat} has been read. */
  public @Nullable Reign reachedReign() {
    return reachedReign;
  }

  /** The {@link #reachedReign}, but null once its server has been silent for a few seconds. */
  public @Nullable Reign runningReign(long nowNanos) {
    return nowNanos - reachedNanos < RUNNING_NANOS ? reachedReign : null;
  }

  synchronized void onSeat(Host host, Seat seat) {
    Reign dialled = Objects.requireNonNull(servers.get(host)).reign;
    reachedReign =
        new Reign(
            dialled.system(), dialled.timeline(), Math.max(seat.adoption(), adoptionAt(host)));
  }

  void onChange(Runnable listener) {
    onChange = listener;
  }

  void watchWith(Standby standby) {
    standbys.add(standby);
  }

  /** Whether a host may be used, by what every standby within reach says after this call. */
  public CompletableFuture<Boolean> confirm(Host host) {
    return CompletableFuture.allOf(
            standbys.stream().map(Standby::ask).toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> allows(host));
  }

  public synchronized boolean allows(Host host) {
    return isLatest(host)
        && rival(host) == null
        && !isTwin(host)
        && possibleUpgradedSuccessor().isEmpty();
  }

  private boolean isLatest(Host host) {
    if (!isIncumbent(host)) {
      return reigns.isEmpty() && !mustSeeFirst;
    }
    return sitting().map(first -> isSameServer(first, host)).orElse(true);
  }

  private boolean isIncumbent(Host host) {
    return reigns.containsKey(host) && !successors.containsKey(host);
  }

  /** Of primaries that nothing else tells apart, the one that was there first is kept. */
  private Optional<Host> sitting() {
    return withRole(Role.PRIMARY).stream()
        .filter(this::isIncumbent)
        .min(Comparator.comparing(host -> !seen(host).hasSlot));
  }

  private Primary seen(Host host) {
    return Objects.requireNonNull(watched.get(host));
  }

  private boolean isSameServer(Host one, Host other) {
    Primary there = watched.get(other);
    return one.equals(other)
        || (there != null && watched.containsKey(one) && seen(one).server.equals(there.server));
  }

  /** A host that refuses the watch, and may have taken over from this one; null if none does. */
  private @Nullable Host rival(Host host) {
    for (Host other : refusals.keySet()) {
      // A former primary is often fenced in that way.
      if (!other.equals(host) && !successors.containsKey(other)) {
        return other;
      }
    }
    return null;
  }

  /** Whether a host that refuses the watch may have taken over. */
  public synchronized boolean isInDoubt() {
    return refusals.keySet().stream().anyMatch(host -> !successors.containsKey(host))
        && objection() != null;
  }

  /** Why a primary that runs is not used; null if there is no such one. */
  public synchronized @Nullable String objection() {
    if (twins.stream().anyMatch(this::isTwin)) {
      return "%s were all primaries as home started, so one is a copy. Make that a standby. To use one of them, %s"
          .formatted(twins, REMEDY);
    }
    Optional<Host> upgraded = possibleUpgradedSuccessor();
    if (upgraded.isPresent()) {
      return "%s may have taken over and been upgraded while this node was down. Make the former primary a standby. To use either, %s"
          .formatted(upgraded.get(), REMEDY);
    }
    String why = reigns.isEmpty() && mustSeeFirst ? "no host has answered as a primary" : null;
    for (Host host : refusals.keySet()) {
      if (rival(host) != null) {
        why = "%s does not let home watch for a failover: %s".formatted(host, refusals.get(host));
      }
    }
    for (Host host : withRole(Role.PRIMARY)) {
      Host rival = rival(host);
      Host ruler = isIncumbent(host) ? null : ruler(host);
      if (ruler != null && !isFollowed(seen(host).reign)) {
        why =
            "%s is not used, since nothing shows that it has taken over from %s, and it may be a copy that lacks later writes. To use it, %s"
                .formatted(host, ruler, REMEDY);
      } else if (ruler != null) {
        why =
            "%s is not used, since %s has replaced it. To go back to it, %s"
                .formatted(host, ruler, REMEDY);
      } else if (rival != null) {
        return "%s may have taken over from %s, and does not let home ask: %s. Mend that, or take it out of the URL"
            .formatted(rival, host, refusals.get(rival));
      }
    }
    return why;
  }

  /** The host for whose sake this one is not used. */
  private @Nullable Host ruler(Host host) {
    return successors.containsKey(host) && !isBystander(host)
        ? successors.get(host)
        : reigns.keySet().stream().filter(this::isIncumbent).findFirst().orElse(null);
  }

  private boolean isFollowed(Reign reign) {
    return reigns.values().stream().anyMatch(other -> other.follows(reign));
  }

  /** One host for each server that runs as a primary, unless another has a later timeline. */
  public synchronized List<Host> primaries() {
    Map<String, Host> byServer = new LinkedHashMap<>();
    withRole(Role.PRIMARY).stream()
        .filter(host -> !isFollowed(seen(host).reign))
        .forEach(host -> byServer.putIfAbsent(seen(host).server, host));
    return List.copyOf(byServer.values());
  }

  /** Those that run as primaries beside the one in use, or in its place, and are other servers. */
  public synchronized List<Host> unusedPrimaries() {
    return withRole(Role.PRIMARY).stream().filter(host -> !isLatest(host)).toList();
  }

  private List<Host> withRole(Role role) {
    return roles.keySet().stream().filter(host -> roles.get(host) == role).toList();
  }

  /**
   * Notes a connection, which {@code end} must close without blocking once its host may no longer
   * be used. That may be at once.
   */
  public void enter(Object connection, Host host, Runnable end) {
    synchronized (this) {
      if (allows(host)) {
        uses.put(connection, new Use(host, "", end));
        return;
      }
    }
    end.run();
  }

  /**
   * Notes which run of a primary a connection has reached.
   *
   * @return false if the connection must not be used, since its host has moved on from there
   */
  public synchronized boolean identify(Object connection, String server, long nowNanos) {
    Use own = uses.get(connection);
    displaced.values().removeIf(since -> nowNanos - since > DISPLACED_NANOS);
    if (own == null || displaced.containsKey(server)) {
      return false;
    }
    uses.put(connection, new Use(own.host, server, own.end));
    return true;
  }

  /**
   * Notes where a new connection to a host has led, and ends those that are on a server which is
   * not to be used. A lower timeline may be that of a former primary, to which the host has
   * strayed, or that of a restored one, to which it has moved. So the higher is used only if it is
   * dialled again.
   */
  void onDialled(Host host, String server, Reign reign, long nowNanos) {
    List<Use> ended = new ArrayList<>();
    synchronized (this) {
      displaced.values().removeIf(since -> nowNanos - since > DISPLACED_NANOS);
      Dialled now = new Dialled(server, reign, nowNanos);
      Dialled last = servers.getOrDefault(host, now);
      boolean isOther = !last.server.equals(server);
      if (isOther && last.reign.follows(reign) && nowNanos - last.nanos < DISPLACED_NANOS) {
        if (displaced.putIfAbsent(server, nowNanos) == null) {
          uses.values().removeIf(use -> use.host.equals(host) && ended.add(use));
        }
      } else {
        if (isOther) {
          LOG.info("{} has restarted, or now leads to another server", host);
          displaced.putIfAbsent(last.server, nowNanos);
        }
        servers.put(host, now);
      }
      uses.values().removeIf(use -> displaced.containsKey(use.server) && ended.add(use));
    }
    ended.forEach(use -> use.end.run());
  }

  /** A host that has moved to a standby is about to have it promoted, so its primary is left. */
  void onStandbyDialled(Host host) {
    end(use -> use.host.equals(host) && !use.server.isEmpty());
  }

  /** Refuses a server for a while, even if a host leads there. */
  synchronized void bar(String server, long nowNanos) {
    displaced.put(server, nowNanos);
  }

  /** Ends the use of a server to which its host no longer leads. */
  void onLeft(String server) {
    end(use -> use.server.equals(server));
  }

  public synchronized void leave(Object connection) {
    uses.remove(connection);
  }

  /** From now on a host is not tried until it has been seen, since it may turn out a copy. */
  synchronized void demandLooks() {
    mustSeeFirst = true;
  }

  /** The host at which a new connection last reached a run of a primary. */
  public synchronized Optional<Host> hostOf(String server) {
    return servers.entrySet().stream()
        .filter(each -> each.getValue().server.equals(server))
        .max(Comparator.comparingLong(each -> each.getValue().nanos))
        .map(Map.Entry::getKey);
  }

  /** Primaries are judged only at {@link #endFirstLooks}, so that the quickest gains nothing. */
  synchronized void beginFirstLooks() {
    isStarting = true;
  }

  void endFirstLooks() {
    change(
        () -> {
          isStarting = false;
          firstLooks.replaceAll(this::withKnownAdoption);
          firstLooks.forEach(this::noteOriginal);
          List<Host> claimants = firstLooks.keySet().stream().filter(this::hasClaim).toList();
          boolean hasIncumbent = claimants.stream().anyMatch(this::isIncumbent);
          claimants.stream().filter(host -> isIncumbent(host) == hasIncumbent).forEach(twins::add);
          if (!claimants.isEmpty()) {
            firstLooks.keySet().stream().filter(this::seemsToReignStill).forEach(twins::add);
          }
          watched.putAll(firstLooks);
          if (twins.stream().noneMatch(this::isTwin)) {
            twins.clear();
          }
          firstLooks.keySet().stream()
              .sorted(
                  Comparator.comparing((Host host) -> !seemsToReignStill(host))
                      .thenComparing(host -> !firstLook(host).hasSlot)
                      .thenComparing(host -> !isIncumbent(host)))
              .toList()
              .forEach(host -> judge(host, firstLook(host)));
          firstLooks.clear();
        });
  }

  private Primary firstLook(Host host) {
    return Objects.requireNonNull(firstLooks.get(host));
  }

  private boolean hasClaim(Host host) {
    return firstLook(host).hasSlot && isUnsurpassed(host);
  }

  /** Without the slot, it may be the real one from which that was dropped, or a base backup. */
  private boolean seemsToReignStill(Host host) {
    return firstLook(host).reign.equals(reigns.get(host)) && isUnsurpassed(host);
  }

  private boolean isUnsurpassed(Host host) {
    Primary own = firstLook(host);
    return !successors.containsKey(host)
        && !isFollowed(own.reign)
        && firstLooks.values().stream().noneMatch(other -> other.reign.follows(own.reign));
  }

  private boolean isTwin(Host host) {
    return twins.contains(host)
        && twins.stream()
                .filter(each -> !successors.containsKey(each))
                .map(each -> seen(each).server)
                .distinct()
                .count()
            > 1;
  }

  /** That of a host which is in use, or 0. */
  synchronized long adoptionAt(Host host) {
    return isIncumbent(host) ? reign(host).adoption() : 0;
  }

  /**
   * A publication that is made anew has lost its {@link Seat}, until a home node writes it back.
   */
  private Primary withKnownAdoption(Host host, Primary seen) {
    Reign own = seen.reign;
    long known = isNewcomerWithoutSeat(host, seen) ? erasedAdoption() : adoptionAt(host);
    if (roles.get(host) == Role.STANDBY || isOnNewTimeline(host, seen)) {
      // It was promoted after that adoption, whether or not it had replayed it.
      known = Math.max(known, standbyAdoptions.getOrDefault(host, 0L));
    }
    Reign reign = new Reign(own.system(), own.timeline(), Math.max(own.adoption(), known));
    return new Primary(seen.server, reign, seen.hasSlot, seen.hasSeat, seen.usedAt, seen.isUsedRun);
  }

  private boolean isNewcomerWithoutSeat(Host host, Primary seen) {
    return !seen.hasSeat && !isIncumbent(host) && isOnNewTimeline(host, seen);
  }

  private boolean isOnNewTimeline(Host host, Primary seen) {
    Reign past = reigns.get(host);
    return past == null
        || past.system() != seen.reign.system()
        || past.timeline() != seen.reign.timeline();
  }

  private long adoptionInForce() {
    return reigns.keySet().stream().mapToLong(this::adoptionAt).max().orElse(0);
  }

  /**
   * The adoption in force if no server has shown it, or else 0. A removal of Tidemark erases it on
   * the standbys too, which must still be able to take over.
   */
  private long erasedAdoption() {
    long known = adoptionInForce();
    return known > shownAdoption ? known : 0;
  }

  void onPrimary(Host host, Primary seen) {
    change(
        () -> {
          shownAdoption = Math.max(shownAdoption, seen.reign.adoption());
          if (isStarting) {
            firstLooks.put(host, seen);
          } else {
            judge(host, withKnownAdoption(host, seen));
          }
        });
  }

  private void judge(Host host, Primary found) {
    watched.put(host, found);
    refusals.remove(host);
    boolean isPromoted = roles.put(host, Role.PRIMARY) == Role.STANDBY;
    if (isTwin(host) && twins.stream().allMatch(twin -> isOrPrecedes(twin, host))) {
      twins.clear();
    }
    noteOriginal(host, found);
    Host successor = successors.containsKey(host) ? ruler(host) : null;
    if (!found.reign.equals(reigns.get(host))) {
      // A twin's reign would outlast the doubt, and let any later copy at its address in.
      if (isPromoted || (!isTwin(host) && !mayBeUpgradedSuccessor(host) && mayBegin(host, found))) {
        begin(host, isPromoted);
      }
    } else if (successor != null && isSameServer(host, successor) && isIncumbent(successor)) {
      begin(host, false);
    }
    // This one has just answered, so those that came after it have run beside it.
    if (sitting().equals(Optional.of(host))
        && !isTwin(host)
        && possibleUpgradedSuccessor().isEmpty()) {
      setAsideFor(host, withRole(Role.PRIMARY));
      // Or else a former name of this server would keep its right, for any copy that it leads to.
      withRole(Role.STANDBY).stream()
          .filter(this::isIncumbent)
          .forEach(standby -> successors.put(standby, host));
    }
  }

  private boolean isOrPrecedes(Host other, Host host) {
    return isSameServer(host, other) || seen(host).reign.follows(seen(other).reign);
  }

  /** What may be a copy names its original, of which this node may never have heard. */
  private void noteOriginal(Host host, Primary found) {
    Host original = found.usedAt;
    if (original != null
        && !original.equals(host)
        && !found.isUsedRun
        && !found.reign.equals(reigns.get(host))
        && isNews(original, found.reign)) {
      reigns.put(original, found.reign);
      successors.remove(original);
      noteSuccessors();
    }
  }

  private void change(Runnable step) {
    boolean isChanged;
    synchronized (this) {
      Map<Host, Past> before = pasts();
      step.run();
      isChanged = !before.equals(pasts());
      if (isChanged) {
        successors.keySet().forEach(old -> LOG.warn("Not using {}, but {}", old, ruler(old)));
      }
    }
    endForbiddenUses();
    if (isChanged) {
      onChange.run();
    }
  }

  /**
   * Whether a primary whose promotion was not seen counts. It does if timelines or adoptions can
   * decide, if it is the very server that was in use, or if it is of a new system and the old one's
   * primary has become a standby. The slot shows nothing, since a copy of the disk has it too.
   */
  private boolean mayBegin(Host host, Primary found) {
    List<Host> incumbents = reigns.keySet().stream().filter(this::isIncumbent).toList();
    return found.isUsedRun
        || isFollowed(found.reign)
        || incumbents.stream()
            .allMatch(
                other ->
                    roles.get(other) == Role.STANDBY
                        && reign(other).system() != found.reign.system())
        || incumbents.stream()
            .anyMatch(other -> isSameServer(host, other) || found.reign.follows(reign(other)));
  }

  private Reign reign(Host host) {
    return Objects.requireNonNull(reigns.get(host));
  }

  private void begin(Host host, boolean isPromoted) {
    reigns.put(host, seen(host).reign);
    successors.remove(host);
    noteSuccessors();
    // A standby that has missed a promotion or an upgrade gets no timeline that shows it.
    if (isPromoted && isIncumbent(host)) {
      setAsideFor(host, List.copyOf(reigns.keySet()));
    }
  }

  private void setAsideFor(Host host, List<Host> others) {
    for (Host other : others) {
      if (!isSameServer(other, host)) {
        Reign reign = roles.get(other) == Role.PRIMARY ? seen(other).reign : reign(other);
        Host successor = isNewSystem(reign) ? other : host;
        reigns.put(other, reign);
        successors.put(other, successor);
      }
    }
  }

  /** Leaves out those that were seen before any adoption. */
  synchronized Map<Host, Long> standbyAdoptions() {
    return Map.copyOf(standbyAdoptions);
  }

  /** Takes an earlier process's or another node's word that a host was a standby after these. */
  void learnStandbys(Map<Host, Long> adoptions) {
    if (noteStandbys(adoptions)) {
      onChange.run();
    }
  }

  private synchronized boolean noteStandbys(Map<Host, Long> adoptions) {
    Map<Host, Long> news = new HashMap<>(adoptions);
    news.entrySet().removeIf(it -> it.getValue() <= standbyAdoptions.getOrDefault(it.getKey(), 0L));
    standbyAdoptions.putAll(news);
    return !news.isEmpty();
  }

  void onLook(Host host, @Nullable Role role) {
    boolean isNews = false;
    synchronized (this) {
      firstLooks.remove(host);
      if (role == Role.STANDBY) {
        twins.remove(host);
        isNews = noteStandbys(Map.of(host, adoptionInForce()));
      }
      roles.compute(host, (_, _) -> role);
      refusals.remove(host);
    }
    if (role != Role.STANDBY) {
      endForbiddenUses();
    } else if (isNews) {
      onChange.run();
    }
  }

  void onRefused(Host host, String error) {
    synchronized (this) {
      firstLooks.remove(host);
      roles.remove(host);
      refusals.put(host, error);
    }
    endForbiddenUses();
  }

  private void endForbiddenUses() {
    end(use -> !allows(use.host));
  }

  private void end(Predicate<Use> isOver) {
    List<Use> ended = new ArrayList<>();
    synchronized (this) {
      uses.values().removeIf(use -> isOver.test(use) && ended.add(use));
    }
    ended.forEach(use -> use.end.run());
  }
}
