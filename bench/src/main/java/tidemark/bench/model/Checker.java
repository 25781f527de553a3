package tidemark.bench.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares each answer with the model at the answer's label, as soon as every generator has
 * reported all of its writes up to that label. One thread calls {@link #advance}; any may call the
 * other methods.
 */
public final class Checker {
  private static final int MAX_WAITING_ANSWERS = 3_000_000;
  private static final int MAX_ANSWERS_PER_ADVANCE = 50_000;
  private static final int MAX_EXAMPLES = 5;

  private record Batch(List<Answer> answers, long highestLabel) {}

  private record News(int generator, Progress progress) {}

  private final Model model;
  private final Ledger ledger;
  private final int self;
  private final long[] completeThrough;
  private final Queue<News> news = new ConcurrentLinkedQueue<>();
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<Commit> unapplied =
      new PriorityQueue<>(Comparator.comparingLong(Commit::commitTs));
  private final TextRows scratch = new TextRows();
  private final AtomicLong waiting = new AtomicLong();
  private final LongAdder right = new LongAdder();
  private final LongAdder wrong = new LongAdder();
  private final LongAdder inDoubt = new LongAdder();
  private final LongAdder dropped = new LongAdder();
  private final Queue<String> examples = new ArrayBlockingQueue<>(MAX_EXAMPLES);

  /** This generator is number {@code self} of {@code generators}. */
  public Checker(Model model, Ledger ledger, int self, int generators) {
    this.model = model;
    this.ledger = ledger;
    this.self = self;
    this.completeThrough = new long[generators];
  }

  /** Checks the labels at once, and the rows later unless too many answers are waiting. */
  public void submit(List<Answer> answers) {
    answers.removeIf(this::hasWrongLabel);
    long highestLabel = answers.stream().mapToLong(Answer::label).max().orElse(0);
    ledger.saw(highestLabel);
    if (waiting.get() >= MAX_WAITING_ANSWERS) {
      dropped.add(answers.size());
      return;
    }
    waiting.addAndGet(answers.size());
    batches.add(new Batch(answers, highestLabel));
  }

  public void onProgress(int generator, Progress progress) {
    ledger.saw(progress.highestSeen());
    progress.commits().stream()
        .filter(commit -> !commit.outcomeUnknown())
        .mapToLong(Commit::commitTs)
        .max()
        .ifPresent(ledger::confirmed);
    news.add(new News(generator, progress));
  }

  public void reportWrong(String description) {
    wrong.increment();
    examples.offer(description);
  }

  /** Checks what can be checked now, and returns what the other generators should be told. */
  public Progress advance() {
    Progress own = ledger.takeProgress();
    news.add(new News(self, own));
    for (News next = news.poll(); next != null; next = news.poll()) {
      unapplied.addAll(next.progress().commits());
      completeThrough[next.generator()] = next.progress().completeThrough();
    }
    long knownThrough = Arrays.stream(completeThrough).min().orElseThrow();
    while (!unapplied.isEmpty() && unapplied.element().commitTs() <= knownThrough) {
      Commit commit = unapplied.remove();
      model.apply(commit.write().effect(), commit.commitTs(), commit.outcomeUnknown());
    }
    int compared = 0;
    while (compared < MAX_ANSWERS_PER_ADVANCE
        && !batches.isEmpty()
        && batches.element().highestLabel() <= knownThrough) {
      List<Answer> answers = batches.remove().answers();
      answers.forEach(this::compare);
      waiting.addAndGet(-answers.size());
      compared += answers.size();
    }
    return own;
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
    byte[] expected = model.answer(answer.read(), answer.label(), scratch);
    if (expected == null) {
      inDoubt.increment();
    } else if (Arrays.equals(expected, answer.rows())) {
      right.increment();
    } else {
      reportWrong(
          describe(answer)
              + "returned\n"
              + new String(answer.rows(), StandardCharsets.UTF_8)
              + "in place of\n"
              + new String(expected, StandardCharsets.UTF_8));
    }
  }

  private static String describe(Answer answer) {
    return "%s%nthrough %s (source %s), labelled %d, "
        .formatted(answer.read().call(), answer.node(), answer.source(), answer.label());
  }
}
