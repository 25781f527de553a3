package tidemark.bench.team;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * The hub's list of members. Those that drive the same sites form a tree, so that the stream goes
 * to each site once. Thread-safe.
 */
final class Roster {
  private static final int FAN_OUT = 3;

  private final String run;
  private final int generators;
  private final int earlierRuns;
  private final Map<String, Double> sharesTaken;
  private final Map<Set<String>, List<String>> relaysBySites = new HashMap<>();
  private final Set<Integer> present = new HashSet<>();
  private final Set<Integer> ready = new HashSet<>();
  private int nextNumber = 1;
  private boolean started;

  Roster(String run, int generators, Map<String, Double> hubsShares, int earlierRuns) {
    this.run = run;
    this.generators = generators;
    this.sharesTaken = new TreeMap<>(hubsShares);
    this.earlierRuns = earlierRuns;
  }

  /** Throws {@link IllegalArgumentException} with the reason if the generator may not join. */
  synchronized Message.Welcome admit(Message.Hello hello) {
    if (!hello.run().equals(run)) {
      throw new IllegalArgumentException("the hub runs [" + run + "], not [" + hello.run() + "]");
    }
    if (started || nextNumber == generators) {
      throw new IllegalArgumentException("the run is full, or has begun");
    }
    var seat = new Seat(nextNumber++, Map.copyOf(sharesTaken), earlierRuns);
    present.add(seat.number());
    hello.shares().forEach((site, share) -> sharesTaken.merge(site, share, Double::sum));
    List<String> tree =
        relaysBySites.computeIfAbsent(hello.shares().keySet(), _ -> new ArrayList<>());
    List<String> ancestors = new ArrayList<>();
    int place = tree.size();
    while (place > 0) {
      place = (place - 1) / FAN_OUT;
      ancestors.add(tree.get(place));
    }
    tree.add(hello.relay());
    return new Message.Welcome(seat, ancestors);
  }

  synchronized void onReady(int member) {
    ready.add(member);
    notifyAll();
  }

  synchronized void onGone(int member) {
    present.remove(member);
    notifyAll();
  }

  /** Waits until all have joined and are ready or gone, or until the deadline; then admits none. */
  synchronized boolean awaitAllReady(Instant deadline) throws InterruptedException {
    await(() -> nextNumber == generators && ready.containsAll(present), deadline);
    started = true;
    return ready.size() == generators - 1;
  }

  synchronized void awaitAllGone(Instant deadline) throws InterruptedException {
    await(present::isEmpty, deadline);
  }

  private void await(BooleanSupplier condition, Instant deadline) throws InterruptedException {
    while (!condition.getAsBoolean() && Instant.now().isBefore(deadline)) {
      wait(Math.max(1, Instant.now().until(deadline).toMillis()));
    }
  }

  @Override
  public synchronized String toString() {
    var text = new StringBuilder("%d of %d generators".formatted(ready.size() + 1, generators));
    sharesTaken.forEach(
        (site, share) -> text.append(", %s %d%%".formatted(site, Math.round(100 * share))));
    return text.toString();
  }
}
