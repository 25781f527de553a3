package tidemark.bench.model;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import tidemark.bench.pg.Reply;

/**
 * Replays the writes in commit order, and compares each answer with the model as the replay passes
 * its label. The model keeps no history, so the replay stays behind every label that may still
 * come. One thread calls {@link #advance}; any may call the other methods.
 *
 * <p>In front of PostgreSQL a label stands for the next seal, whose place no client is told. So an
 * answer that differs there is tried again after each later write to its rows, and is wrong only if
 * it fits none of those states.
 */
public final class Checker {
  private static final int MAX_WAITING_ANSWERS = 3_000_000;
  private static final int MAX_EXAMPLES = 5;

  /** Where one thread hands in its answers. */
  public final class Inlet {
    private volatile long lowestToCome;

    /**
     * Checks the labels at once, and the rows later unless too many answers are waiting.
     *
     * @param lowestToCome no later answer has a lower label, unless it is wrong for that very
     *     reason
     */
    public void submit(List<Answer> answers, long lowestToCome) {
      answers.removeIf(Checker.this::hasWrongLabel);
      long highestLabel = 0;
      for (Answer answer : answers) {
        highestLabel = Math.max(highestLabel, answer.label());
      }
      ledger.saw(highestLabel);
      if (waiting.get() >= MAX_WAITING_ANSWERS) {
        dropped.add(answers.size());
      } else if (!answers.isEmpty()) {
        waiting.addAndGet(answers.size());
        batches.add(answers);
      }
      this.lowestToCome = lowestToCome;
    }
  }

  /** An answer that may be of a state after its label, though not after {@code horizon}. */
  private static final class Early {
    final Answer answer;
    final long horizon;
    final byte[] atLabel;
    Footprint footprint = new Footprint();
    boolean isUnsure;

    Early(Answer answer, long horizon, byte[] atLabel) {
      this.answer = answer;
      this.horizon = horizon;
      this.atLabel = atLabel;
    }
  }

  private final Model model;
  private final Function<long[], Write> writes;
  private final Ledger ledger;
  private final List<Inlet> inlets = new CopyOnWriteArrayList<>();
  private final Queue<Chapter> chapters = new ConcurrentLinkedQueue<>();
  private final Queue<List<Answer>> batches = new ConcurrentLinkedQueue<>();
  private final Queue<Commit> unapplied = new ArrayDeque<>();
  private final PriorityQueue<Answer> byLabel =
      new PriorityQueue<>((one, other) -> Long.compare(one.label(), other.label()));
  private final TextRows scratch = new TextRows();
  private final AtomicLong waiting = new AtomicLong();
  private final LongAdder right = new LongAdder();
  private final LongAdder wrong = new LongAdder();
  private final LongAdder inDoubt = new LongAdder();
  private final LongAdder dropped = new LongAdder();
  private final Queue<String> examples = new ArrayBlockingQueue<>(MAX_EXAMPLES);
  private final SequencedSet<Early> early = new LinkedHashSet<>();
  private final Map<Long, Set<Early>> earlyByArea = new HashMap<>();
  private long completeThrough;
  private boolean expectsSeals;

  /** {@code writes} rebuilds a write from its words. */
  public Checker(Model model, Function<long[], Write> writes, Ledger ledger) {
    this.model = model;
    this.writes = writes;
    this.ledger = ledger;
  }

  /** All must be made before the first {@link #advance}. */
  public Inlet newInlet() {
    var inlet = new Inlet();
    inlets.add(inlet);
    return inlet;
  }

  /** The servers are in front of PostgreSQL. Comes before the first {@link #advance}. */
  public void expectSeals() {
    expectsSeals = true;
    ledger.expectSpans();
  }

  public void onChapter(Chapter chapter) {
    ledger.saw(chapter.highestSeen());
    ledger.confirmed(chapter.highestConfirmed());
    chapters.add(chapter);
  }

  public void reportWrong(String description) {
    wrong.increment();
    examples.offer(description);
  }

  /** Checks what can be checked now. */
  public void advance() {
    // Read before the batches, which then hold every answer below it.
    long lowestToCome = inlets.stream().mapToLong(inlet -> inlet.lowestToCome).min().orElseThrow();
    for (List<Answer> batch = batches.poll(); batch != null; batch = batches.poll()) {
      byLabel.addAll(batch);
    }
    for (Chapter chapter = chapters.poll(); chapter != null; chapter = chapters.poll()) {
      unapplied.addAll(chapter.commits());
      completeThrough = chapter.completeThrough();
    }
    while (true) {
      Commit next = unapplied.peek();
      compareThrough(next == null ? completeThrough : next.ts() - 1);
      if (next == null || next.ts() > lowestToCome) {
        return;
      }
      apply(unapplied.remove());
    }
  }

  private void apply(Commit commit) {
    Consumer<Changes> effect = writes.apply(commit.words()).effect();
    model.apply(effect, commit.kind(), commit.found());
    if (!early.isEmpty()) {
      Footprint changed = new Footprint();
      effect.accept(changed);
      Set<Early> near = new HashSet<>();
      changed.areas().forEach(area -> near.addAll(earlyByArea.getOrDefault(area, Set.of())));
      for (Early each : near) {
        if (each.footprint.meets(changed) && settles(each)) {
          early.remove(each);
          unwatch(each);
        }
      }
    }
  }

  private boolean settles(Early each) {
    byte[] expected = model.answer(each.answer.read(), scratch);
    if (Arrays.equals(expected, each.answer.rows())) {
      right.increment();
      waiting.decrementAndGet();
      return true;
    }
    watch(each);
    each.isUnsure |= expected == null;
    return false;
  }

  private void watch(Early each) {
    unwatch(each);
    each.footprint = model.footprint(each.answer.read(), scratch);
    each.footprint
        .areas()
        .forEach(area -> earlyByArea.computeIfAbsent(area, _ -> new HashSet<>()).add(each));
    each.isUnsure |= model.isUnsure(each.footprint);
  }

  private void unwatch(Early each) {
    for (Long area : each.footprint.areas()) {
      earlyByArea.computeIfPresent(
          area, (_, all) -> all.remove(each) && all.isEmpty() ? null : all);
    }
  }

  private void giveUpThrough(long ts) {
    while (!early.isEmpty() && early.getFirst().horizon < ts) {
      Early each = early.removeFirst();
      unwatch(each);
      waiting.decrementAndGet();
      if (each.isUnsure) {
        inDoubt.increment();
      } else {
        reportDifference(each.answer, each.atLabel);
      }
    }
  }

  private void compareThrough(long ts) {
    while (!byLabel.isEmpty() && byLabel.element().label() <= ts) {
      compare(byLabel.remove());
      waiting.decrementAndGet();
    }
    giveUpThrough(ts);
  }

  public long answersWaiting() {
    return waiting.get();
  }

  /** Answers still waiting count as skipped. */
  public Verdict verdict() {
    return new Verdict(
        right.sum(),
        wrong.sum(),
        inDoubt.sum(),
        dropped.sum() + waiting.get(),
        List.copyOf(examples));
  }

  private boolean hasWrongLabel(Answer answer) {
    if (answer.label() < answer.token()) {
      reportWrong(describe(answer) + "is below its token " + answer.token());
      return true;
    }
    if (answer.label() < answer.freshnessFloor()) {
      reportWrong(
          describe(answer)
              + "misses commit "
              + answer.freshnessFloor()
              + ", confirmed over 2 s before it began");
      return true;
    }
    return false;
  }

  private void compare(Answer answer) {
    byte[] expected = model.answer(answer.read(), scratch);
    if (expected == null) {
      inDoubt.increment();
    } else if (Arrays.equals(expected, answer.rows())) {
      right.increment();
    } else if (answer.source().equals(Reply.PASSED_THROUGH)) {
      inDoubt.increment();
    } else if (expectsSeals) {
      early.add(new Early(answer, ledger.highestSeen(), expected));
      watch(early.getLast());
      waiting.incrementAndGet();
    } else {
      reportDifference(answer, expected);
    }
  }

  private void reportDifference(Answer answer, byte[] expected) {
    reportWrong(
        describe(answer)
            + "returned\n"
            + new String(answer.rows(), StandardCharsets.UTF_8)
            + "in place of\n"
            + new String(expected, StandardCharsets.UTF_8));
  }

  private static String describe(Answer answer) {
    return "%s%nthrough %s (source %s), labelled %d, "
        .formatted(answer.read().call(), answer.node(), answer.source(), answer.label());
  }
}
