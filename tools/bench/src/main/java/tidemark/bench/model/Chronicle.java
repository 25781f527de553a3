package tidemark.bench.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/** Merges every generator's progress into one series of chapters. Thread-safe. */
public final class Chronicle {
  private static final class Writer {
    final Map<Long, long[]> unended = new HashMap<>();
    long nextNumber;
    long completeThrough;
  }

  private record Arrival(Commit commit, long number) {}

  private final Map<Integer, Writer> writers = new HashMap<>();
  // A settlement follows the commits of its timestamp, since it has seen them. Commits that share a
  // timestamp keep the order of their replies, which is as a rule the order in which they had a
  // row.
  private final PriorityQueue<Arrival> waiting =
      new PriorityQueue<>(
          Comparator.comparing(
                  Arrival::commit, Comparator.comparingLong(Commit::ts).thenComparing(Commit::kind))
              .thenComparingLong(Arrival::number));
  private long arrivals;
  private long completeThrough;
  private long highestSeen;
  private long highestConfirmed;
  private boolean paused;

  /** Every generator must be added before any writes. */
  public synchronized void add(int generator) {
    writers.put(generator, new Writer());
  }

  public synchronized void onProgress(int generator, Progress progress) {
    Writer writer = Objects.requireNonNull(writers.get(generator));
    for (long[] words : progress.planned()) {
      writer.unended.put(writer.nextNumber++, words);
    }
    for (Progress.Ending ending : progress.endings()) {
      long[] words = Objects.requireNonNull(writer.unended.get(ending.number()));
      if (ending.outcome() != Progress.Outcome.POSSIBLE) {
        writer.unended.remove(ending.number());
      }
      switch (ending.outcome()) {
        case POSSIBLE -> enter(new Commit(ending.ts(), Commit.Kind.POSSIBLE, words));
        case CONFIRMED -> {
          enter(new Commit(ending.ts(), Commit.Kind.CONFIRMED, words));
          highestConfirmed = Math.max(highestConfirmed, ending.ts());
        }
        case UNKNOWN -> enter(new Commit(ending.ts(), Commit.Kind.UNKNOWN, words));
        case NO_EFFECT -> {}
      }
    }
    writer.completeThrough = progress.completeThrough();
    highestSeen = Math.max(highestSeen, progress.highestSeen());
    if (progress.isLast()) {
      writers.remove(generator);
    }
  }

  /** Goes on without a generator. Whatever it had planned may have committed. */
  public synchronized void lose(int generator) {
    Writer writer = writers.remove(generator);
    if (writer != null) {
      for (long[] words : writer.unended.values()) {
        enter(new Commit(writer.completeThrough + 1, Commit.Kind.UNKNOWN, words));
      }
    }
  }

  /** Ends chapters at the returned timestamp until {@link #resume}. */
  public synchronized long pause() {
    paused = true;
    return completeThrough;
  }

  /** The settlements must not be below the timestamp of the pause. */
  public synchronized void resume(List<Commit> settlements) {
    settlements.forEach(this::enter);
    paused = false;
  }

  public synchronized Chapter nextChapter() {
    if (!paused) {
      completeThrough =
          writers.values().stream()
              .mapToLong(writer -> writer.completeThrough)
              .min()
              .orElse(Long.MAX_VALUE);
    }
    List<Commit> commits = new ArrayList<>();
    while (!waiting.isEmpty() && waiting.element().commit().ts() <= completeThrough) {
      commits.add(waiting.remove().commit());
    }
    return new Chapter(commits, completeThrough, highestSeen, highestConfirmed);
  }

  private void enter(Commit commit) {
    waiting.add(new Arrival(commit, arrivals++));
  }
}
