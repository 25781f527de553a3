package tidemark.node.status;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One node. A figure that is not known, or that such a node does not have, is null.
 *
 * @param role {@code leader}, {@code follower}, {@code relay} or {@code cache}, or {@code home} for
 *     one that does not report
 * @param obstacle what keeps it from being ready
 * @param lag null if it follows no log
 * @param warmPercent how much of its planned rows a cache has
 */
public record NodeState(
    String name,
    String site,
    String role,
    State state,
    @Nullable String obstacle,
    @Nullable Long heardMillisAgo,
    @Nullable Lag lag,
    @Nullable Integer warmPercent,
    @Nullable DiskState disk,
    @Nullable Traffic perSecond,
    @Nullable ForwardedRequests forwardedRequests) {

  public enum State {
    READY,
    /** It answers, but {@code /readyz} sends clients to a neighbour that has more rows. */
    WARMING,
    /** It can prove no answer fresh, so PostgreSQL gets its reads. */
    PASSING_THROUGH,
    NOT_READY,
    /** The leader has had no report from it lately. */
    MISSING,
    /** There is no leader to ask, or it is too new to know. */
    UNKNOWN,
    /** Only {@code status --dir} can tell these two, from a dev cluster's processes. */
    DEAD,
    PAUSED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    boolean answersReads() {
      return this == READY || this == WARMING;
    }
  }

  /**
   * How far the log trails the time at home.
   *
   * @param millis for its worst partition
   * @param partitions those that are far behind while others are not
   */
  public record Lag(long millis, List<Integer> partitions) {
    /** Reads may be this stale at most, so beyond it they cannot rely on the log. */
    static final long FAR_MILLIS = 2_000;

    static @Nullable Lag of(List<Long> partitionMillis) {
      if (partitionMillis.isEmpty()) {
        return null;
      }
      List<Integer> far =
          IntStream.range(0, partitionMillis.size())
              .filter(partition -> partitionMillis.get(partition) >= FAR_MILLIS)
              .boxed()
              .toList();
      return new Lag(
          partitionMillis.stream().max(Long::compare).orElseThrow(),
          far.size() == partitionMillis.size() ? List.of() : far);
    }
  }

  /** A node of which there are no figures. */
  public static NodeState absent(
      String name, String site, boolean isReplica, State state, @Nullable Long heardMillisAgo) {
    String role = isReplica ? "home" : "cache";
    return new NodeState(
        name, site, role, state, null, heardMillisAgo, null, null, null, null, null);
  }

  static NodeState of(Report report, long ageMillis) {
    String role =
        report.isReplica()
            ? (report.hasDuty() ? "leader" : "follower")
            : (report.hasDuty() ? "relay" : "cache");
    return new NodeState(
        report.node().name(),
        report.node().site(),
        role,
        report.state(),
        report.obstacle(),
        ageMillis,
        Lag.of(report.partitionLagMillis()),
        report.warmPercent(),
        report.disk(),
        report.perSecond(),
        report.forwardedRequests());
  }

  public boolean servesASite() {
    return role.equals("cache") || role.equals("relay");
  }
}
