package tidemark.node.status;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reign;
import tidemark.core.Scheduler;

/** The changes of leader and of primary that a home node has seen in the last day of its run. */
final class Chronicle {
  private static final int MAX_EVENTS = 8;
  private static final long KEPT_NANOS = 86_400 * Scheduler.SECONDS;

  private final String self;
  private final Observed node;

  /** When each last happened, the earliest first. */
  private final SequencedMap<String, Long> happenedNanos = new LinkedHashMap<>();

  private @Nullable String leader;
  private @Nullable Reign reign;

  Chronicle(String self, Observed node) {
    this.self = self;
    this.node = node;
  }

  /** Notes what has changed since the last call, and gives all that is kept. */
  List<Event> update(long nowNanos) {
    if (node.isReplica() && (node.hasDuty() || !node.leader().name().equals(self))) {
      noteLeader(node.leader().name(), nowNanos);
    }
    Observed.Primary primary = node.primary();
    if (primary != null) {
      notePrimary(primary, nowNanos);
    }
    happenedNanos.values().removeIf(atNanos -> nowNanos - atNanos > KEPT_NANOS);
    return happenedNanos.entrySet().stream()
        .map(each -> new Event(each.getKey(), (nowNanos - each.getValue()) / Scheduler.MILLIS))
        .toList();
  }

  private void noteLeader(String current, long nowNanos) {
    if (leader != null && !leader.equals(current)) {
      add("%s took the lead at home.".formatted(current), nowNanos);
    }
    leader = current;
  }

  private void notePrimary(Observed.Primary primary, long nowNanos) {
    Reign current = primary.reign();
    if (reign != null && !reign.equals(current)) {
      String words =
          current.system() == reign.system() && current.timeline() > reign.timeline()
              ? "PostgreSQL failed over to "
              : "Home moved to the primary at ";
      add(words + primary.host() + ", on timeline " + current.timeline() + ".", nowNanos);
    }
    reign = current;
  }

  private void add(String text, long nowNanos) {
    happenedNanos.putLast(text, nowNanos);
    if (happenedNanos.size() > MAX_EVENTS) {
      happenedNanos.pollFirstEntry();
    }
  }
}
