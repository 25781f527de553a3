package tidemark.standby;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import tidemark.core.Reply;
import tidemark.passthrough.standby.Inquiry.Floor;
import tidemark.standby.Replication.Commit;
import tidemark.standby.Replication.Seal;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * Reads through the gate while the standby lags, restarts and forks, and the primary is replaced.
 */
class GateTest {
  @Test
  void everyAnswerIsOfThePrimarysHistoryAndLiesBetweenItsFloorAndItsToken() {
    int first = Integer.getInteger("seed", 1);
    for (int seed = first; seed < first + Integer.getInteger("seeds", 60); seed++) {
      try {
        new Run(seed).play();
      } catch (AssertionError broken) {
        throw new AssertionError("seed " + seed + ": " + broken.getMessage(), broken);
      }
    }
  }

  /** A session's last answer. */
  private record Answered(LogMoment.Primary primary, int commits, long token, long lineage) {
    static final Answered NOTHING = new Answered(null, 0, 0, 0);
  }

  private static final class Run {
    private final World world;
    private final RandomGenerator random;
    private final Replication model;
    private final SimNode node;

    /** A survey finds how many changes of the schema the standby has replayed. */
    private final Gate<Long> gate;

    private Answered last = Answered.NOTHING;
    private int answered;
    private int answeredLater;
    private int refused;

    Run(long seed) {
      world = new World(seed);
      random = world.newRandom();
      model = new Replication(world);
      node = world.start("eu-1", "eu");
      gate = new Gate<>(node, () -> model.log, this::look, this::survey);
    }

    void play() {
      node.repeat(7 * MILLIS, this::read);
      for (int i = 0; i < 12; i++) {
        world.runFor(random.nextLong(SECONDS));
        model.strike();
        if (random.nextBoolean()) {
          world.runFor(random.nextLong(SECONDS));
          model.heal();
        }
      }
      model.heal();
      world.runFor(SECONDS);
      answered = 0;
      refused = 0;
      world.runFor(SECONDS);
      assertTrue(answered > refused, answered + " answered once all is well, and not " + refused);
      assertTrue(answeredLater > 0, "no transaction has gone on");
    }

    private void soon(Runnable step) {
      node.schedule(random.nextLong(random.nextInt(20) == 0 ? 30 * MILLIS : MILLIS / 2), step);
    }

    private void look(Reply<Look> reply) {
      soon(
          () -> {
            Look found = model.look();
            soon(
                found == null
                    ? () -> reply.fail(Refusals.because("it is down"))
                    : () -> reply.succeed(found));
          });
    }

    private void survey(Gate.Era era, Reply<Long> reply) {
      long found = redefinitionsIn(model.snapshot());
      soon(
          era.server().timeline() == model.primaryTimeline()
              ? () -> reply.succeed(found)
              : () -> reply.fail(Refusals.because("its timeline is another")));
    }

    private static long redefinitionsIn(List<Commit> snapshot) {
      return snapshot.stream().filter(commit -> commit.redefines).count();
    }

    /** Its floor is a seal, a label just after one, or the token of a write ahead of the log. */
    private void read() {
      int back = random.nextInt(random.nextBoolean() ? 3 : 100);
      long floorTs =
          model.seals.get(Math.max(0, model.seals.size() - 1 - back)).ts() + random.nextInt(2);
      long beganNanos = world.nowNanos();
      Answered before = random.nextBoolean() ? last : Answered.NOTHING;
      gate.admit(
          model.log.primary().history(),
          new Floor(Math.max(floorTs, before.token), floorTs, before.lineage),
          Reply.of(
              pass -> soon(() -> run(pass, floorTs, before, beganNanos)), _ -> refuse(beganNanos)));
    }

    private void run(Gate.Pass<Long> pass, long floorTs, Answered before, long beganNanos) {
      List<Commit> seen = model.snapshot();
      Reply<Long> reply =
          Reply.of(
              token -> {
                check(seen, pass, floorTs, token);
                last = new Answered(pass.era().primary(), seen.size(), token, pass.lineage());
                assertTrue(
                    last.commits >= before.commits || !last.primary.equals(before.primary),
                    "its session has gone back");
                node.schedule(random.nextLong(SECONDS), () -> goOn(pass, seen));
              },
              _ -> refuse(beganNanos));
      soon(() -> gate.confirm(pass, false, reply));
    }

    /** A later query of the same transaction. */
    private void goOn(Gate.Pass<Long> first, List<Commit> snapshot) {
      gate.readmit(
          first,
          Reply.of(
              pass -> {
                assertTrue(model.log.isFresh(), "its rights may be old");
                soon(() -> runLater(pass, snapshot));
              },
              _ -> {}));
    }

    private void runLater(Gate.Pass<Long> pass, List<Commit> snapshot) {
      long replayed = redefinitionsIn(model.snapshot());
      Consumer<Long> onAnswer =
          _ -> {
            answeredLater++;
            assertEquals(redefinitionsIn(snapshot), replayed, "its snapshot is of another schema");
          };
      soon(() -> gate.confirm(pass, false, Reply.of(onAnswer, _ -> {})));
    }

    private void refuse(long beganNanos) {
      refused++;
      assertTrue(world.nowNanos() - beganNanos < 1_100 * MILLIS, "a read has waited for long");
    }

    private void check(List<Commit> seen, Gate.Pass<Long> pass, long floorTs, long token) {
      answered++;
      assertTrue(token <= model.log.closedTs(), "the token is ahead of the log");
      Seal covering = sealAt(token);
      assertTrue(seen.size() <= covering.commits(), "it saw more than its token covers");
      assertSame(covering.wal().get(seen.size() - 1), seen.getLast(), "it saw another history");
      assertTrue(seen.getLast().isShown, "it saw what the primary does not show");
      assertTrue(floorTs <= pass.sinceTs() && pass.sinceTs() <= token, "its bounds are wrong");
      assertTrue(seen.size() >= sealAt(pass.sinceTs()).commits(), "it missed a write");
      assertEquals(pass.survey(), redefinitionsIn(seen), "it ran under another schema");
    }

    private Seal sealAt(long ts) {
      return model.seals.stream().filter(seal -> seal.ts() >= ts).findFirst().orElseThrow();
    }
  }
}
