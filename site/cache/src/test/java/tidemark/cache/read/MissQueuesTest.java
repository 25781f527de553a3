package tidemark.cache.read;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRead;
import tidemark.results.Source;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.testkit.World;

/** All times are simulated. */
class MissQueuesTest {
  private static final Shape SEARCH = new Shape("search", List.of());
  private static final long ROUND_TRIP_NANOS = 150 * Scheduler.MILLIS;

  private final World world = new World(1);
  private final Scheduler node = world.start("eu-1", "eu");
  private final MissQueues queues = new MissQueues(node, () -> ROUND_TRIP_NANOS, this::resolve);
  private final List<Demand> sentHome = new ArrayList<>();
  private boolean hasRows;
  private boolean areWanted = true;
  private int runsOnThisThread;
  private int answeredHere;
  private int handedBack;
  private int cancelled;

  private final Demand.Sink sink =
      new Demand.Sink() {
        @Override
        public void deliver(HomeRead.Answer answer, Source source) {}

        @Override
        public void fail(SqlException error) {
          cancelled++;
        }

        @Override
        public boolean isWanted() {
          return areWanted;
        }

        @Override
        public boolean handBack() {
          handedBack++;
          return true;
        }
      };

  private void resolve(Demand read) {
    runsOnThisThread++;
    if (hasRows) {
      answeredHere++;
    } else if (!queues.holdsBack(read)) {
      sentHome.add(read);
    }
  }

  private Demand miss(Shape shape, int order) {
    long deadlineNanos = node.nowNanos() + HomeClient.PATIENCE_NANOS + order;
    Floor floor = new Floor(Floor.NO_HISTORY, 0, 0, true);
    return new Demand(new Call(shape, new byte[0], "UTC", 0), floor, 0, deadlineNanos, sink);
  }

  private List<Demand> refuse(int count) {
    List<Demand> misses = IntStream.range(0, count).mapToObj(i -> miss(SEARCH, i)).toList();
    misses.reversed().forEach(miss -> assertTrue(queues.keep(miss)));
    return misses;
  }

  @Test
  void aLongQueueCostsNoMoreThanAShortOne() {
    refuse(10_000);
    world.runFor(3 * Scheduler.SECONDS);
    assertTrue(runsOnThisThread <= 320, "runs: " + runsOnThisThread);
    assertEquals(15, sentHome.size());
    assertEquals(0, handedBack);
  }

  @Test
  void eachAnswerFromHomeLetsTheTwoOldestGoThere() {
    List<Demand> misses = refuse(100);
    queues.onAnswer(SEARCH);
    queues.onAnswer(SEARCH);
    assertEquals(misses.subList(0, 4), sentHome);
  }

  @Test
  void aNewMissWaitsOnlyBehindThoseOfItsOwnStatement() {
    refuse(1);
    assertTrue(queues.holdsBack(miss(SEARCH, 1)));
    assertFalse(queues.holdsBack(miss(new Shape("profile", List.of()), 1)));
  }

  @Test
  void onceTheRowsHaveComeTheQueueGoesBackToTheClientsThreads() {
    refuse(10_000);
    world.runFor(Scheduler.SECONDS);
    hasRows = true;
    world.runFor(250 * Scheduler.MILLIS);
    assertEquals(10_000, sentHome.size() + answeredHere + handedBack);
    assertTrue(answeredHere <= 25, "answered on this thread: " + answeredHere);
    assertFalse(queues.holdsBack(miss(SEARCH, 0)));
  }

  @Test
  void everyReadLeavesInTimeForALastTryAtHome() {
    List<Demand> misses = refuse(1_000);
    world.runFor(HomeClient.PATIENCE_NANOS - 2 * ROUND_TRIP_NANOS);
    assertEquals(misses, sentHome);
    assertFalse(queues.keep(misses.getFirst()));
  }

  @Test
  void readsWhoseClientsHaveLeftTakeNoTurn() {
    refuse(100);
    areWanted = false;
    queues.onAnswer(SEARCH);
    assertEquals(100, cancelled);
    assertEquals(0, runsOnThisThread);
  }
}
