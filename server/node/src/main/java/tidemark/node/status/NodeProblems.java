package tidemark.node.status;

import static tidemark.node.status.Problem.Severity.CRITICAL;
import static tidemark.node.status.Problem.Severity.NOTICE;
import static tidemark.node.status.Problem.Severity.WARNING;
import static tidemark.node.status.Words.agreeing;
import static tidemark.node.status.Words.duration;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.node.status.NodeState.Lag;
import tidemark.node.status.NodeState.State;
import tidemark.node.status.Problem.Severity;
import tidemark.session.queries.RefusedSaves;

/** Says what is wrong with nodes. Those of a site that have the same trouble share a sentence. */
final class NodeProblems {
  private static final int WARM_PERCENT = 90;
  private static final long LEAST_FREE_BYTES = 1L << 30;

  /** Fewer in a minute are the ordinary conflicts of a busy application. */
  private static final int MANY_REFUSED_SAVES = 60;

  /** A site's caches, or the replicas. */
  private final List<NodeState> group;

  private final String site;
  private final boolean areCaches;
  private final List<Problem> found = new ArrayList<>();

  private NodeProblems(List<NodeState> group) {
    this.group = group;
    site = group.getFirst().site();
    areCaches = group.getFirst().servesASite();
  }

  static List<Problem> of(List<NodeState> nodes, boolean isMirrorBehind) {
    Collection<List<NodeState>> groups =
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    node -> List.of(node.site(), node.servesASite()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values();
    return groups.stream()
        .flatMap(group -> new NodeProblems(group).find(isMirrorBehind).stream())
        .toList();
  }

  /** What keeps a node that no leader has answered from knowing the cluster. */
  static Problem noLeader(String node, List<NodeState> nodes) {
    List<String> missing = namesIn(nodes, each -> each.state() == State.MISSING);
    if (!missing.isEmpty()) {
      return new Problem(
          "no leader",
          CRITICAL,
          "No home node leads, and %s %s missing."
              .formatted(Words.list(missing), agreeing(missing, "is", "are")),
          "The rest of home answers "
              + node
              + ". Start what is missing, or mend the network within home.",
          List.of());
    }
    List<String> home = namesIn(nodes, each -> !each.servesASite());
    return new Problem(
        "no leader",
        CRITICAL,
        node + " reaches no leading home node.",
        "It is cut off or home is down, so it cannot tell how the other nodes are."
            + (home.isEmpty() ? "" : " Look at " + Words.list(home) + "."),
        List.of());
  }

  static Optional<Problem> newLeader(List<NodeState> nodes) {
    List<String> unheard = namesIn(nodes, each -> each.state() == State.UNKNOWN);
    return unheard.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                "new leader",
                WARNING,
                "The leader is new, and has yet to hear from %s.".formatted(Words.list(unheard)),
                "That takes a few seconds.",
                unheard));
  }

  private static List<String> namesIn(List<NodeState> nodes, Predicate<NodeState> isMeant) {
    return nodes.stream().filter(isMeant).map(NodeState::name).toList();
  }

  static Problem turnsAway(String node, String why) {
    return new Problem(
        "turns away",
        CRITICAL,
        "%s turns a node away: %s.".formatted(node, why),
        "Give every node the same --db list.",
        List.of(node));
  }

  static Problem withoutUdp(List<String> nodes) {
    return new Problem(
        "no udp",
        WARNING,
        "UDP does not pass between home and %s, so TCP is in use.".formatted(Words.list(nodes)),
        "Each lost packet then delays the log. Open the home nodes' node port for UDP.",
        nodes);
  }

  /** At most one for each site. */
  static List<Problem> ofSiteStandbys(Collection<Report> reports) {
    Map<String, List<Report>> bySite =
        reports.stream()
            .filter(report -> report.standbyObstacle() != null || report.standbyDelayMillis() > 0)
            .collect(
                Collectors.groupingBy(
                    report -> report.node().site(), TreeMap::new, Collectors.toList()));
    return bySite.entrySet().stream()
        .map(site -> ofStandby(site.getKey(), site.getValue()))
        .toList();
  }

  private static Problem ofStandby(String site, List<Report> reports) {
    List<Report> hindered =
        reports.stream().filter(report -> report.standbyObstacle() != null).toList();
    List<String> nodes =
        (hindered.isEmpty() ? reports : hindered)
            .stream().map(report -> report.node().name()).sorted().toList();
    if (hindered.isEmpty()) {
      return new Problem(
          "delay of the standby of " + site,
          NOTICE,
          "Reads on the standby of %s spend most of their time waiting for the site's log."
              .formatted(site),
          "Set the standby's recovery_min_apply_delay to %dms, and reload it."
              .formatted(
                  reports.stream().mapToLong(Report::standbyDelayMillis).max().orElseThrow()),
          nodes);
    }
    return new Problem(
        "standby of " + site,
        WARNING,
        "The standby of %s takes no reads, as %s."
            .formatted(site, hindered.getFirst().standbyObstacle()),
        "The reads that it would answer cost a round trip to home meanwhile.",
        nodes);
  }

  static Optional<Problem> ofRefusedSaves(Collection<Report> reports) {
    List<Report> refusing =
        reports.stream().filter(report -> report.refusedSaves().count() > 0).toList();
    long count = refusing.stream().mapToLong(report -> report.refusedSaves().count()).sum();
    List<String> nodes = refusing.stream().map(report -> report.node().name()).sorted().toList();
    return refusing.stream()
        .map(Report::refusedSaves)
        .max(Comparator.comparingLong(RefusedSaves.Recent::count))
        .map(
            most ->
                new Problem(
                    "refused saves",
                    count < MANY_REFUSED_SAVES ? NOTICE : WARNING,
                    "Stale saves get 40001 at %s: %d in the last minute, such as one to %s."
                        .formatted(Words.list(nodes), count, most.table()),
                    "`refused_saves` in `tidemark.queries` names the statements. Retry them, read"
                        + " with `FOR UPDATE`, or forward their requests.",
                    nodes));
  }

  static Problem slowLogins(List<String> nodes) {
    return new Problem(
        "slow logins",
        Severity.NOTICE,
        "Most of the waits for home at %s are logins.".formatted(Words.list(nodes)),
        "Keep connections open, or run `ALTER ROLE name SET tidemark.login_staleness = '2s'`.",
        nodes);
  }

  static Problem expiredCertificates(List<String> nodes) {
    return new Problem(
        "expired certificate",
        CRITICAL,
        "A certificate has expired at %s.".formatted(Words.list(nodes)),
        "Whoever checks it cannot connect. The node's log names it: see `tidemark init --renew`.",
        nodes);
  }

  private List<Problem> find(boolean isMirrorBehind) {
    findStopped(State.DEAD);
    findStopped(State.PAUSED);
    findMissing();
    findRefusals();
    findFailedRequests();
    // Every node is then behind and unready, and passes its reads through. One cause says it all.
    if (!isMirrorBehind) {
      findUnready();
      findLag();
    }
    findFailedDisks();
    findFullDisks();
    findCold();
    return found;
  }

  private void findStopped(State state) {
    List<NodeState> stopped = where(node -> node.state() == state);
    if (!stopped.isEmpty()) {
      String text = "%s %s %s.".formatted(names(stopped), agreeing(stopped, "is", "are"), state);
      String action = state == State.DEAD ? "start" : "resume";
      add(
          state.toString(),
          severityOfLosing(),
          stopped,
          text,
          "Use `tidemark fault " + action + " NODE`.");
    }
  }

  private void findMissing() {
    List<NodeState> missing = where(node -> node.state() == State.MISSING);
    if (missing.isEmpty()) {
      return;
    }
    LongSummaryStatistics ages = figures(missing, NodeState::heardMillisAgo).summaryStatistics();
    String age =
        ages.getCount() == 0
            ? ""
            : Stream.of(ages.getMin(), ages.getMax())
                .map(Words::duration)
                .distinct()
                .collect(Collectors.joining(" to ", " for ", ""));
    String silence =
        "%s %s not reported%s.".formatted(names(missing), agreeing(missing, "has", "have"), age);
    String lost =
        !areCaches
            ? agreeing(missing, "A home node is", missing.size() + " home nodes are")
            : missing.size() == group.size()
                ? "Site " + site + " is"
                : "%d of %d caches at %s %s"
                    .formatted(missing.size(), group.size(), site, agreeing(missing, "is", "are"));
    String advice =
        areCaches
            ? "A cache that is down or cut off from home serves no reads. If one is gone for good,"
                + " run `tidemark status --forget NODE`."
            : "A mirror goes on with any one home node, but the built-in database needs a majority.";
    add("missing", severityOfLosing(), missing, lost + " missing: " + silence, advice);
  }

  private Severity severityOfLosing() {
    return group.stream().anyMatch(node -> node.perSecond() != null) ? WARNING : CRITICAL;
  }

  private void findUnready() {
    List<NodeState> passing = where(node -> node.state() == State.PASSING_THROUGH);
    if (!passing.isEmpty()) {
      add(
          "passing through",
          CRITICAL,
          passing,
          "%s %s every read through to PostgreSQL."
              .formatted(names(passing), agreeing(passing, "passes", "pass")),
          "A cache does so while it has no word from home to prove its answers fresh.");
    }
    List<NodeState> unready = where(node -> node.state() == State.NOT_READY);
    if (!unready.isEmpty()) {
      String usual =
          areCaches
              ? "A cache does so while it has no word from home to prove its answers fresh."
              : "A home node does so while it has no leader.";
      add(
          "not ready",
          CRITICAL,
          unready,
          "%s %s reads.".formatted(names(unready), agreeing(unready, "refuses", "refuse")),
          unready.stream()
              .map(NodeState::obstacle)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(usual));
    }
  }

  private void findRefusals() {
    Function<NodeState, @Nullable Long> refused =
        node -> node.perSecond() == null ? null : node.perSecond().refused();
    List<NodeState> refusing =
        where(node -> node.state().answersReads() && figures(List.of(node), refused).sum() > 0);
    if (!refusing.isEmpty()) {
      add(
          "refusing",
          CRITICAL,
          refusing,
          "%s %s some reads: %d a second."
              .formatted(
                  names(refusing),
                  agreeing(refusing, "refuses", "refuse"),
                  figures(refusing, refused).sum()),
          "They are more than the site or home can take, or could not be proved fresh in time.");
    }
  }

  private void findFailedRequests() {
    Function<NodeState, @Nullable Long> failed =
        node -> node.forwardedRequests() == null ? null : node.forwardedRequests().failed();
    List<NodeState> failing = where(node -> figures(List.of(node), failed).sum() > 0);
    if (!failing.isEmpty()) {
      add(
          "requests failing",
          CRITICAL,
          failing,
          "Forwarded requests fail at %s: %d a second."
              .formatted(names(failing), figures(failing, failed).sum()),
          "Each response says why. Look at the application at home, and at the home nodes' `--app`.");
    }
  }

  private void findLag() {
    // A node that is cut off falls behind too, which is the least of its troubles.
    List<NodeState> behind =
        where(node -> node.state().answersReads() && isBehind(node.lag(), true));
    if (!behind.isEmpty()) {
      add(
          "behind",
          WARNING,
          behind,
          "The whole log is %s behind at %s.".formatted(worstLag(behind), names(behind)),
          "Reads there go home. Look at the link, and for bulk writes.");
    }
    List<NodeState> patchy = where(node -> isBehind(node.lag(), false));
    if (!patchy.isEmpty()) {
      List<Integer> partitions =
          patchy.stream()
              .flatMap(node -> Objects.requireNonNull(node.lag()).partitions().stream())
              .distinct()
              .sorted()
              .toList();
      add(
          "partitions",
          WARNING,
          patchy,
          "%s %s %s %s behind at %s."
              .formatted(
                  agreeing(partitions, "Partition", "Partitions"),
                  Words.list(partitions),
                  agreeing(partitions, "is", "are up to"),
                  worstLag(patchy),
                  names(patchy)),
          "Reads of the rows that have changed there go home. Look at the relay's log and the link.");
    }
  }

  private static boolean isBehind(@Nullable Lag lag, boolean asAWhole) {
    return lag != null && lag.millis() >= Lag.FAR_MILLIS && lag.partitions().isEmpty() == asAWhole;
  }

  private static String worstLag(List<NodeState> nodes) {
    return duration(
        figures(nodes, node -> Objects.requireNonNull(node.lag()).millis()).max().orElseThrow());
  }

  private void findFailedDisks() {
    Function<NodeState, @Nullable Long> failedAgo =
        node -> node.disk() == null ? null : node.disk().failedMillisAgo();
    List<NodeState> failed = where(node -> failedAgo.apply(node) != null);
    if (!failed.isEmpty()) {
      long seconds = figures(failed, failedAgo).min().orElseThrow() / 1_000;
      add(
          "disk failed",
          WARNING,
          failed,
          "The %s of %s failed %s."
              .formatted(
                  agreeing(failed, "disk", "disks"),
                  names(failed),
                  seconds < 2 ? "just now" : duration(seconds * 1_000) + " ago"),
          "A cache empties such a disk, serves from memory, and tries it again. Its log has the cause.");
    }
  }

  private void findFullDisks() {
    Function<NodeState, @Nullable Long> free =
        node -> node.disk() == null ? null : node.disk().freeBytes();
    List<NodeState> full =
        where(node -> figures(List.of(node), free).anyMatch(bytes -> bytes < LEAST_FREE_BYTES));
    // A cache is meant to fill its budget.
    if (!areCaches && !full.isEmpty()) {
      add(
          "disk full",
          WARNING,
          full,
          "%s %s as little as %s of disk left."
              .formatted(
                  names(full),
                  agreeing(full, "has", "have"),
                  Words.size(figures(full, free).min().orElseThrow())),
          "A home node stores nothing more once its disk is full.");
    }
  }

  private void findCold() {
    Function<NodeState, @Nullable Long> warmth =
        node -> node.warmPercent() == null ? null : Long.valueOf(node.warmPercent());
    List<NodeState> cold =
        where(
            node ->
                node.state() == State.WARMING
                    || figures(List.of(node), warmth).anyMatch(percent -> percent < WARM_PERCENT));
    if (!cold.isEmpty()) {
      add(
          "cold",
          WARNING,
          cold,
          "%s %s cold, with %s%d%% of %s rows."
              .formatted(
                  names(cold),
                  agreeing(cold, "is", "are"),
                  agreeing(cold, "", "as little as "),
                  figures(cold, warmth).min().orElse(0),
                  agreeing(cold, "its", "their")),
          "More reads go home until the rest have been fetched.");
    }
  }

  private List<NodeState> where(Predicate<NodeState> hasIt) {
    return group.stream().filter(hasIt).toList();
  }

  /** Those that are known. */
  private static LongStream figures(
      List<NodeState> nodes, Function<NodeState, @Nullable Long> figure) {
    return nodes.stream().map(figure).filter(Objects::nonNull).mapToLong(Long::longValue);
  }

  private static String names(List<NodeState> nodes) {
    return Words.list(nodes.stream().map(NodeState::name).toList());
  }

  private void add(
      String kind, Severity severity, List<NodeState> nodes, String text, String advice) {
    String id = kind + (areCaches ? " at " + site : " among the home nodes");
    found.add(
        new Problem(id, severity, text, advice, nodes.stream().map(NodeState::name).toList()));
  }
}
