package tidemark.check.judge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;
import tidemark.check.judge.Receipts.Unplaced;
import tidemark.check.model.Warehouse;
import tidemark.check.model.Warehouse.Result;

/**
 * Runs the commits on the model one at a time, in timestamp order, and each read at its label.
 *
 * <p>Every statement of a transaction must have got the answer that it gets here, where nothing
 * runs beside it. That is serializability, so it rules out lost updates, write skew and phantoms
 * alike, whether the reads came from a cache or not.
 *
 * <p>An unplaced write has a span instead of a timestamp. While spans are open the replay keeps
 * every world that some placing of those writes gives, and drops the worlds that an answer
 * contradicts. An answer is wrong if it contradicts them all.
 */
final class Replay {
  private static final int MAX_WORLDS = 2000;

  /** A state, and the unplaced writes whose span has opened and that it does not include. */
  private record World(Warehouse state, Set<Write> pending) {
    /**
     * Hashing a state would read all its rows, while comparing skips the shelves that are shared.
     */
    @Override
    public int hashCode() {
      return pending.stream()
          .mapToInt(write -> Long.hashCode(write.id() * 0x9E3779B97F4A7C15L))
          .sum();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof World world
          && pending.equals(world.pending)
          && state.equals(world.state);
    }
  }

  /** The order of what happens at one timestamp. */
  private enum Phase {
    COMMIT,
    SPAN_CLOSES,
    READ,
    SPAN_OPENS
  }

  private record Turn(long ts, Phase phase, Runnable action) {}

  private final Findings findings;
  private Set<World> worlds = Set.of(new World(Warehouse.EMPTY, Set.of()));

  private Replay(Findings findings) {
    this.findings = findings;
  }

  static void judge(History history, List<Unplaced> unplaced, Findings findings) {
    Replay replay = new Replay(findings);
    List<Turn> turns = new ArrayList<>();
    for (Write write : history.commits()) {
      turns.add(new Turn(write.commitTs(), Phase.COMMIT, () -> replay.commit(write)));
    }
    for (Write write : history.all(Write.class)) {
      if (write.outcome() == Outcome.NO_CHANGE) {
        turns.add(new Turn(write.commitTs(), Phase.READ, () -> replay.commit(write)));
      }
    }
    for (Read read : history.answeredReads()) {
      if (!read.statement().form().readsReceipts()) {
        turns.add(new Turn(read.label(), Phase.READ, () -> replay.read(read)));
      }
    }
    for (Unplaced span : unplaced) {
      turns.add(new Turn(span.afterTs(), Phase.SPAN_OPENS, () -> replay.open(span.write())));
      turns.add(new Turn(span.byTs(), Phase.SPAN_CLOSES, () -> replay.close(span)));
    }
    turns.sort(Comparator.comparingLong(Turn::ts).thenComparing(Turn::phase));
    long lastTs = 0;
    for (Turn turn : turns) {
      if (turn.ts() > lastTs && !replay.placePendingWrites()) {
        findings.check(
            Promise.UNKNOWN_WRITE,
            false,
            () -> "too many are in doubt at %d to judge what follows".formatted(turn.ts()));
        return;
      }
      lastTs = turn.ts();
      turn.action().run();
    }
  }

  /** Adds the worlds in which pending writes committed just now. False if they are too many. */
  private boolean placePendingWrites() {
    Set<World> all = new LinkedHashSet<>(worlds);
    Deque<World> unexplored = new ArrayDeque<>(worlds);
    while (!unexplored.isEmpty() && all.size() <= MAX_WORLDS) {
      World world = unexplored.remove();
      for (Write write : world.pending()) {
        Attempt attempt = attempt(write, world.state());
        World next = new World(attempt.state(), without(world.pending(), write));
        if (attempt.mismatch() == null && all.add(next)) {
          unexplored.add(next);
        }
      }
    }
    worlds = all;
    return all.size() <= MAX_WORLDS;
  }

  private void open(Write write) {
    worlds =
        change(
            world -> {
              Set<Write> pending = new HashSet<>(world.pending());
              pending.add(write);
              return new World(world.state(), pending);
            });
  }

  private void close(Unplaced span) {
    Write write = span.write();
    if (!span.isCertain()) {
      worlds = change(world -> new World(world.state(), without(world.pending(), write)));
    } else if (!keep(
        Promise.SERIALIZABLE,
        world -> !world.pending().contains(write),
        _ -> "it fits nowhere in its span: " + span)) {
      worlds =
          change(
              world ->
                  new World(
                      attempt(write, world.state()).state(), without(world.pending(), write)));
    }
  }

  private void commit(Write write) {
    keep(
        Promise.SERIALIZABLE,
        world -> attempt(write, world.state()).mismatch() == null,
        world -> attempt(write, world.state()).mismatch() + ": " + write);
    worlds = change(world -> new World(attempt(write, world.state()).state(), world.pending()));
  }

  private void read(Read read) {
    Function<World, List<List<Long>>> expected =
        world -> Objects.requireNonNull(world.state().run(read.statement())).rows();
    keep(
        Promise.SNAPSHOT,
        world -> expected.apply(world).equals(read.rows()),
        world -> difference(read.rows(), expected.apply(world)) + ": " + read);
  }

  /** Drops the worlds that fail the test. If all do, the promise is broken and they all stay. */
  private boolean keep(Promise promise, Predicate<World> test, Function<World, String> evidence) {
    Set<World> fitting =
        worlds.stream().filter(test).collect(Collectors.toCollection(LinkedHashSet::new));
    findings.check(promise, !fitting.isEmpty(), () -> evidence.apply(worlds.iterator().next()));
    if (!fitting.isEmpty()) {
      worlds = fitting;
    }
    return !fitting.isEmpty();
  }

  private Set<World> change(Function<World, World> change) {
    return worlds.stream().map(change).collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * The state after a transaction, and the first way in which its answers differ from those
   * recorded.
   */
  private record Attempt(Warehouse state, @Nullable String mismatch) {}

  private static Attempt attempt(Write write, Warehouse before) {
    Warehouse state = before;
    String mismatch = null;
    for (Step step : write.steps()) {
      Result result = state.run(step.statement());
      if (result == null) {
        return new Attempt(before, step.statement() + " breaks a key");
      }
      if (mismatch == null && step.rows() != null && !step.rows().equals(result.rows())) {
        mismatch = step.statement() + " " + difference(step.rows(), result.rows());
      }
      state = result.state();
    }
    return new Attempt(state, mismatch);
  }

  static String difference(List<List<Long>> got, List<List<Long>> expected) {
    return "gave %s and not %s".formatted(onlyIn(got, expected), onlyIn(expected, got));
  }

  private static List<List<Long>> onlyIn(List<List<Long>> rows, List<List<Long>> others) {
    Set<List<Long>> excluded = Set.copyOf(others);
    return rows.stream().filter(row -> !excluded.contains(row)).limit(5).toList();
  }

  private static Set<Write> without(Set<Write> writes, Write removed) {
    return writes.stream().filter(write -> write.id() != removed.id()).collect(Collectors.toSet());
  }
}
