package tidemark.postgres.accord;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import tidemark.core.Scheduler;

/**
 * Shares PostgreSQL's connections among the gateways. One says what it takes before it opens any,
 * and uses only what the others have left by a later word of theirs. A node's entry on the board
 * lasts as long as its connections do, so one that is frozen or cut off still counts, and a dead
 * one does not. See journal/sharing-the-gateways-work.md. Thread-safe.
 */
public final class Budget {

  /** A node that has no entry on the board counts for so long after its last answer. */
  private static final long HEARD_NANOS = 10 * Scheduler.SECONDS;

  /** Every gateway can count on so small a part, even if another freezes with all the rest. */
  private static final int LEAST_PART = 10;

  /**
   * What a gateway may have now.
   *
   * @param othersBesides see {@link Holding#besides}
   * @param isAnotherTurnedAway whether its idle connections may be keeping another from any
   */
  public record Share(int size, int othersBesides, boolean isAnotherTurnedAway, int others) {}

  private record Heard(Holding holding, long nanos) {}

  private final LongSupplier clock;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<String, Heard> answers = new HashMap<>();
  private Map<String, Holding> board = Map.of();
  private boolean isBoardLost = true;
  private Holding own = Holding.NONE;

  /** What the others can have seen it take, by the time of the last reading. */
  private int announced;

  public Budget(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Call it many times a second.
   *
   * @param total for all gateways together
   * @param now with the connections that are open as those taken
   */
  public synchronized Share share(int total, Holding now) {
    List<Holding> others = others();
    int left = total - others.stream().mapToInt(Holding::taken).sum();
    // A gateway's sessions gain nothing by connections that do not come free.
    int untied = Math.max(1, total - now.tied() - others.stream().mapToInt(Holding::tied).sum());
    int least = Math.ceilDiv(untied, LEAST_PART);
    int wanted = Math.clamp(now.wanted(), least, total);
    int due = Math.max(least, now.tied() + partOf(untied, wanted, now.kept(), others));
    int fair = Math.max(1, Math.min(left, due));
    Holding next =
        new Holding(
            Math.max(fair, now.taken()),
            now.tied(),
            wanted,
            now.besides(),
            now.isTurnedAway(),
            now.kept());
    boolean isNews = next.taken() != own.taken() || (!others.isEmpty() && !next.equals(own));
    own = next;
    announced = Math.min(announced, own.taken());
    if (isNews) {
      listeners.forEach(Runnable::run);
    }
    return new Share(
        isBoardLost ? fair : Math.clamp(announced, 1, fair),
        others.stream().mapToInt(Holding::besides).sum(),
        others.stream().anyMatch(Holding::isTurnedAway),
        others.size());
  }

  /** What is wanted comes first, then what is kept, and the rest goes in equal parts. */
  private static int partOf(int total, int wanted, int kept, List<Holding> others) {
    int[] wishes = others.stream().mapToInt(Holding::wanted).toArray();
    int spare = total - wanted - Arrays.stream(wishes).sum();
    if (spare < 0) {
      return fairPart(total, wanted, wishes);
    }
    int more = Math.max(0, kept - wanted);
    int[] othersMore =
        others.stream().mapToInt(it -> Math.max(0, it.kept() - it.wanted())).toArray();
    int rest = spare - more - Arrays.stream(othersMore).sum();
    return wanted
        + (rest < 0 ? fairPart(spare, more, othersMore) : more + rest / (others.size() + 1));
  }

  /** Of too few for all. The modest get what they want, and the rest get equal parts. */
  private static int fairPart(int total, int wanted, int[] others) {
    int left = total;
    int among = others.length + 1;
    for (int other : Arrays.stream(others).sorted().toArray()) {
      if (other < wanted && other <= left / among) {
        left -= other;
        among--;
      }
    }
    return Math.min(wanted, left / among);
  }

  private List<Holding> others() {
    answers.values().removeIf(heard -> clock.getAsLong() - heard.nanos > HEARD_NANOS);
    List<Holding> others = new ArrayList<>(board.values());
    answers.forEach(
        (process, heard) -> {
          if (!board.containsKey(process)) {
            others.add(heard.holding);
          }
        });
    return others;
  }

  /** The listener is told when there is something new to say or to look for. It must not block. */
  void onNews(Runnable listener) {
    listeners.add(listener);
  }

  synchronized Holding own() {
    return own;
  }

  /**
   * @param posted what this node had on the board before it read the others'
   */
  synchronized void onReading(Map<String, Holding> byProcess, Holding posted) {
    board.keySet().stream().filter(gone -> !byProcess.containsKey(gone)).forEach(answers::remove);
    board = byProcess;
    isBoardLost = false;
    announced = Math.min(posted.taken(), own.taken());
  }

  synchronized void onBoardLost() {
    board = Map.of();
    isBoardLost = true;
  }

  synchronized void onAnswer(String process, Holding holding) {
    Heard before = answers.put(process, new Heard(holding, clock.getAsLong()));
    if (before == null || !before.holding.equals(holding)) {
      listeners.forEach(Runnable::run);
    }
  }
}
