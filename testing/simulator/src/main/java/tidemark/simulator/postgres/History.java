package tidemark.simulator.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.simulator.Promise;

/**
 * The truth: each state that a primary has shown, in order. A failover that loses commits adds the
 * older state again.
 */
public final class History {
  /**
   * One state.
   *
   * @param isCommit false if the server has only gone back
   */
  public record Moment(Contents contents, long nanos, boolean isCommit) {}

  private final List<Moment> moments = new ArrayList<>();
  private final Map<Integer, Integer> momentsOfWrites = new HashMap<>();
  private final Map<Integer, List<Edit>> edits = new HashMap<>();
  private final Set<Integer> refused = new HashSet<>();
  private int lastWrite = 100;

  /** A number that no other write has. */
  public int newWrite() {
    return ++lastWrite;
  }

  public int lastWrite() {
    return lastWrite;
  }

  public int last() {
    return moments.size() - 1;
  }

  public Moment at(int index) {
    return moments.get(index);
  }

  public boolean hasMigrated() {
    long first = at(0).contents.catalogVersion();
    return moments.stream().anyMatch(moment -> moment.contents.catalogVersion() != first);
  }

  /** The names that any table of this name has had or has come to have. */
  public Set<String> namesakesOf(String name) {
    Set<Long> oids =
        moments.stream().map(moment -> moment.contents.table(name).oid).collect(Collectors.toSet());
    return moments.stream()
        .flatMap(moment -> moment.contents.tables().values().stream())
        .filter(table -> oids.contains(table.oid))
        .map(table -> table.name)
        .collect(Collectors.toSet());
  }

  public boolean namesOneTable(String name, int moment, int otherMoment) {
    return at(moment).contents.table(name).oid == at(otherMoment).contents.table(name).oid;
  }

  /** The last commit that had been confirmed by then. */
  public int confirmedBy(long nanos) {
    int index = last();
    while (index > 0 && (at(index).nanos > nanos || !at(index).isCommit)) {
      index--;
    }
    return index;
  }

  /** What a write did in its own transaction. */
  public List<Edit> editsOf(int write) {
    return edits.getOrDefault(write, List.of());
  }

  /** Of a write that may not have committed; 0 if it has not. */
  public int momentOf(int write) {
    return momentsOfWrites.getOrDefault(write, 0);
  }

  /** A client has been told that it committed. Gives its moment. */
  public int onConfirmed(int write) {
    Integer moment = momentsOfWrites.get(write);
    if (moment == null) {
      throw Promise.CONFIRMED_WRITE_IS_SAVED.broken("write " + write + " has not committed");
    }
    return moment;
  }

  /** A client has been told that it did not commit. */
  public void onRefused(int write) {
    refused.add(write);
    Promise.ERROR_MEANS_NOT_COMMITTED.require(
        !momentsOfWrites.containsKey(write), () -> "write " + write + " has committed");
  }

  void onRun(int write, List<Edit> made) {
    edits.put(write, made);
  }

  void onVisible(Commit commit, long nanos) {
    if (commit.mark == 0) {
      moments.add(new Moment(commit.contents, nanos, true));
    }
    for (int write : commit.writes) {
      Promise.WRITE_APPLIES_ONCE.require(
          momentsOfWrites.put(write, last()) == null, () -> "write " + write + " commits again");
      Promise.ERROR_MEANS_NOT_COMMITTED.require(
          !refused.contains(write), () -> "write " + write + " commits after its error");
    }
  }

  void onGoneBack(Contents contents, long nanos) {
    moments.add(new Moment(contents, nanos, false));
  }
}
