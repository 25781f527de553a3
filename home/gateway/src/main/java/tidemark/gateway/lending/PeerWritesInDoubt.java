package tidemark.gateway.lending;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.gateway.lending.PeerProcesses.Entry;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.AbandonedProcesses;
import tidemark.pgclient.connection.AbandonedProcesses.Count;
import tidemark.pgclient.connection.AbandonedProcesses.Sighting;
import tidemark.pgclient.connection.Termination;

/**
 * Settles the {@link WritesInDoubt} of other gateways that last. One that has lost its way to
 * PostgreSQL can neither end such a process nor see it go, and would hold up its role's writes
 * everywhere.
 */
final class PeerWritesInDoubt {
  /** Most are settled by their own gateway by then. */
  private static final long FIRST_TRY_NANOS = Scheduler.SECONDS;

  private static final long LONGEST_PAUSE_NANOS = 4 * Scheduler.SECONDS;

  private static final class Doubt {
    final long sinceNanos;
    long nextTryNanos;

    /** When its server was last out of reach, or else when it was first heard of. */
    long missedNanos;

    boolean isSettled;

    Doubt(long nowNanos) {
      sinceNanos = nowNanos;
      missedNanos = nowNanos;
      nextTryNanos = nowNanos + FIRST_TRY_NANOS;
    }
  }

  private final Pool pool;
  private final DelayProbe probe;
  private final Map<Entry, Doubt> doubts = new HashMap<>();
  private boolean isTrying;

  PeerWritesInDoubt(Pool pool, DelayProbe probe) {
    this.pool = pool;
    this.probe = probe;
  }

  /** Takes all that the others doubt, many times a second, and gives those that still stand. */
  Set<Entry> update(Set<Entry> listed) {
    doubts.keySet().retainAll(listed);
    listed.forEach(it -> doubts.computeIfAbsent(it, _ -> new Doubt(pool.scheduler.nowNanos())));
    Set<Entry> standing =
        listed.stream().filter(it -> !doubtOf(it).isSettled).collect(Collectors.toSet());
    if (!isTrying) {
      Map<Entry, Doubt> due =
          standing.stream()
              .filter(it -> pool.scheduler.nowNanos() >= doubtOf(it).nextTryNanos)
              .collect(Collectors.toMap(it -> it, this::doubtOf));
      if (!due.isEmpty()) {
        isTrying = true;
        probe.find(due.keySet().stream().map(Entry::pid).toList(), count -> judge(due, count));
      }
    }
    return standing;
  }

  private Doubt doubtOf(Entry entry) {
    return Objects.requireNonNull(doubts.get(entry));
  }

  private void judge(Map<Entry, Doubt> due, Count count) {
    long nowNanos = pool.scheduler.nowNanos();
    Map<Integer, Sighting> found = count.found();
    ArrayDeque<Entry> lingering = new ArrayDeque<>();
    due.forEach(
        (entry, doubt) -> {
          doubt.missedNanos = count.isServerUp() ? doubt.missedNanos : nowNanos;
          long seenNanos = nowNanos - doubt.missedNanos;
          doubt.nextTryNanos =
              nowNanos + Math.clamp(seenNanos, FIRST_TRY_NANOS, LONGEST_PAUSE_NANOS);
          doubt.isSettled =
              seenNanos >= AbandonedProcesses.LONGEST_DOUBT_NANOS
                  || (found != null && !found.containsKey(entry.pid()));
          if (found != null && !doubt.isSettled) {
            lingering.add(entry);
          }
        });
    endNext(lingering);
  }

  /** It takes one login at a time, since those are beyond the pool. */
  private void endNext(ArrayDeque<Entry> lingering) {
    lingering.removeIf(it -> !doubts.containsKey(it));
    Entry entry = lingering.poll();
    if (entry == null) {
      isTrying = false;
      return;
    }
    Doubt doubt = doubtOf(entry);
    PostgresLogin login = entry.login();
    pool.dialler.dial(
        Objects.requireNonNullElse(pool.external.newestFor(login), login),
        Reply.of(
            own ->
                Termination.run(
                    pool.scheduler,
                    own,
                    Termination.sql(
                        List.of(entry.pid()), pool.scheduler.nowNanos() - doubt.sinceNanos),
                    Reply.of(any -> doubt.isSettled = any, this::complain),
                    () -> endNext(lingering)),
            error -> {
              complain(error);
              endNext(lingering);
            }));
  }

  private void complain(SqlException error) {
    pool.complain("Cannot end a process that another node has given up: " + error.getMessage());
  }
}
