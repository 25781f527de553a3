package tidemark.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.simulator.model.ModelStatement;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * Makes clients' requests, and has every answer judged. A request whose node dies is never heard of
 * again.
 */
final class Calls {
  private static final long ANSWER_NANOS = 5 * Scheduler.SECONDS;

  /** How long news that home is still running a write may take to arrive and then to grow old. */
  private static final long NEWS_NANOS = 3 * Scheduler.SECONDS;

  private final Map<UUID, Long> lastRunningNanos = new HashMap<>();
  private final Set<Deadline<?>> unanswered = new HashSet<>();
  private final World world;
  private final Referee referee;
  private final Diary diary;
  private final RandomGenerator random;

  Calls(World world, Ledger ledger, Diary diary) {
    this.world = world;
    this.referee = new Referee(ledger);
    this.diary = diary;
    random = world.newRandom();
  }

  void onRunningAtHome(UUID transaction) {
    lastRunningNanos.put(transaction, world.nowNanos());
  }

  boolean allAnswered() {
    return unanswered.stream().noneMatch(deadline -> deadline.node.isAlive());
  }

  void read(Endpoint endpoint, ModelStatement query, Read read, Reply<ReadResult> then) {
    SimNode node = endpoint.node();
    node.execute(
        () -> {
          Referee.Asked asked = new Referee.Asked(endpoint, query, read, world.nowNanos());
          Reply<ReadResult> judged =
              Reply.of(
                  result -> {
                    diary.note("reads from " + result.source(), () -> result.label() + " " + asked);
                    referee.checkResult(asked, result);
                    then.succeed(result);
                  },
                  error -> {
                    diary.note("reads failed with " + error.state(), () -> error + " " + asked);
                    referee.checkRefusal(asked, error);
                    then.fail(error);
                  });
          // As a pipeline would, so that the hint meets every state that a node can be in.
          endpoint.backend().expect(List.of(read.call(), read.call(), read.call()));
          endpoint.backend().read(read, 0, new Deadline<>(node, asked, () -> false, judged));
        });
  }

  /**
   * Sends a transaction whose steps are all known, in parts of the given sizes.
   *
   * @param then gets the label of the last part
   */
  void write(
      Endpoint endpoint,
      Transaction transaction,
      long token,
      List<Integer> partSizes,
      Write.Ending ending,
      Reply<Long> then) {
    UUID id = new UUID(random.nextLong(), transaction.id);
    new Sender(endpoint, transaction, id, token, partSizes, ending, then).send(0);
  }

  /** Sends the parts of one transaction, each when the one before has been answered. */
  private final class Sender {
    private final Endpoint endpoint;
    private final Transaction transaction;
    private final UUID id;
    private final long token;
    private final List<Integer> partSizes;
    private final Write.Ending ending;
    private final Reply<Long> then;

    Sender(
        Endpoint endpoint,
        Transaction transaction,
        UUID id,
        long token,
        List<Integer> partSizes,
        Write.Ending ending,
        Reply<Long> then) {
      this.endpoint = endpoint;
      this.transaction = transaction;
      this.id = id;
      this.token = token;
      this.partSizes = partSizes;
      this.ending = ending;
      this.then = then;
    }

    void send(int part) {
      int first = transaction.results.size();
      List<Write.EarlierRead> earlierReads =
          transaction.earlierReads.stream()
              .filter(_ -> part == 0)
              .map(read -> new Write.EarlierRead(read.query().call(), read.label()))
              .toList();
      List<Write.Step> steps =
          transaction.steps.subList(first, first + partSizes.get(part)).stream()
              .map(ModelStatement::step)
              .toList();
      Write.Ending end = part == partSizes.size() - 1 ? ending : Write.Ending.STAY_OPEN;
      Write write = new Write(id, part, token, earlierReads, steps, end);
      Reply<WriteOutcome> reply = Reply.of(outcome -> onOutcome(write, outcome), this::onError);
      SimNode node = endpoint.node();
      node.execute(
          () -> {
            diary.note(
                "write parts",
                () ->
                    "%d %s at %s, token %d, %s"
                        .formatted(part, end, endpoint.name(), token, transaction));
            transaction.commitRequested = end == Write.Ending.COMMIT;
            endpoint
                .backend()
                .write(write, 0, new Deadline<>(node, transaction, this::ranLately, reply));
          });
    }

    private boolean ranLately() {
      return world.nowNanos() - lastRunningNanos.getOrDefault(id, -NEWS_NANOS) < NEWS_NANOS;
    }

    private void onOutcome(Write write, WriteOutcome outcome) {
      transaction.results.addAll(outcome.results());
      if (outcome.error() != null) {
        onError(outcome.error());
      } else if (write.ending() == Write.Ending.STAY_OPEN) {
        world.after(random.nextLong(100 * Scheduler.MILLIS), () -> send(write.part() + 1));
      } else {
        if (write.ending() == Write.Ending.COMMIT) {
          diary.note("writes confirmed", () -> outcome.label() + " " + transaction.id);
          referee.checkConfirmation(transaction, token, outcome.label());
        }
        then.succeed(outcome.label());
      }
    }

    private void onError(SqlException error) {
      diary.note("writes failed with " + error.state(), () -> transaction.id + " " + error);
      if (!error.state().equals(SqlState.OUTCOME_UNKNOWN)) {
        boolean whole = partSizes.size() == 1 && transaction.earlierReads.isEmpty();
        referee.checkFailure(transaction, token, whole, error);
      }
      then.fail(error);
    }
  }

  /** Passes on a reply, and sees that there is exactly one, in time. */
  private final class Deadline<T> implements Reply<T> {
    private final SimNode node;
    private final Object request;
    private final Reply<T> reply;
    private final BooleanSupplier mayTakeLonger;

    Deadline(SimNode node, Object request, BooleanSupplier mayTakeLonger, Reply<T> reply) {
      this.node = node;
      this.request = request;
      this.reply = reply;
      this.mayTakeLonger = mayTakeLonger;
      unanswered.add(this);
      checkAfter(ANSWER_NANOS);
    }

    @Override
    public void succeed(T value) {
      answer();
      reply.succeed(value);
    }

    @Override
    public void fail(SqlException error) {
      answer();
      reply.fail(error);
    }

    private void answer() {
      Promise.ANSWER_IN_TIME.require(
          unanswered.remove(this), () -> request + " was answered twice");
    }

    /** A node that was paused meanwhile gets its time again. */
    private void checkAfter(long delayNanos) {
      int resumes = node.resumeCount();
      node.schedule(
          delayNanos,
          () -> {
            if (!unanswered.contains(this)) {
              return;
            }
            boolean wasPaused = node.resumeCount() != resumes;
            Promise.ANSWER_IN_TIME.require(
                wasPaused || mayTakeLonger.getAsBoolean(),
                () -> request + " has no answer from " + node.self().name());
            checkAfter(wasPaused ? ANSWER_NANOS : ANSWER_NANOS / 50);
          });
    }
  }
}
