package tidemark.session.uplink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.sql.catalog.Origin;

/** How a write's own commit takes the place of its token. */
class SharedTokenTest {
  private final Map<Integer, Long> commits = new HashMap<>();
  private final SharedToken shared =
      new SharedToken(_ -> {}, _ -> 0, xid -> commits.getOrDefault(xid, 0L));

  private void write(long token, int xid, long nowNanos) {
    shared.share(Committed.ofRows(token).by(xid), nowNanos);
  }

  @Test
  void theTokenStandsUntilTheEarlyChangesHaveNamedTheCommit() {
    write(900, 7, 1);
    assertEquals(900, shared.forReads(2));
    commits.put(7, 800L);
    assertEquals(800, shared.forReads(2));
    commits.clear();
    assertEquals(800, shared.forReads(2));
  }

  @Test
  void aWriteThatTheStreamOmitsKeepsItsTokenBesideOneThatItNames() {
    write(850, 6, 1);
    write(900, 7, 1);
    commits.put(7, 800L);
    assertEquals(850, shared.forReads(2));
  }

  @Test
  void anEarlierServersCommitOfTheSameIdDoesNotCount() {
    commits.put(7, 800L);
    write(Origin.LEAP + 700, 7, 1);
    assertEquals(Origin.LEAP + 700, shared.forReads(2));
  }

  @Test
  void noTokenIsLostHoweverManyWritesAreUnnamed() {
    write(5_000, 1, 1);
    for (int xid = 2; xid < 100; xid++) {
      write(xid, xid, 1);
    }
    assertEquals(5_000, shared.forReads(2));
    assertEquals(0, shared.forReads(4 * Scheduler.SECONDS));
  }

  @Test
  void aWaitingReadIsHeldUpOnlyByTheWritesBeforeIt() {
    write(900, 7, 10);
    write(950, 8, 20);
    assertEquals(900, shared.forReadThatCame(10));
    assertEquals(950, shared.forReads(10));
  }

  @Test
  void aNeighboursWriteCountsAtOnceUnlessTheEarlyChangesAreFlowing() {
    shared.note(Committed.ofRows(900).by(7), 1);
    assertEquals(900, shared.forReads(1));
    commits.put(7, 800L);
    assertEquals(800, shared.forReads(2));

    shared.note(Committed.ofRows(990).by(8), 3);
    assertEquals(800, shared.forReads(4));
    commits.put(8, 950L);
    assertEquals(950, shared.forReads(5));
  }

  @Test
  void aNeighboursWriteThatTheyDoNotNameCountsAfterAMoment() {
    commits.put(7, 800L);
    write(900, 7, 1);
    assertEquals(800, shared.forReads(1));
    shared.note(Committed.ofRows(990), 2);
    assertEquals(800, shared.forReads(1 + 5 * Scheduler.MILLIS));
    assertEquals(990, shared.forReads(2 + 5 * Scheduler.MILLIS));
  }

  @Test
  void fewWritesStayUnnamedThoughManyThreadsWriteAndNoneReads() {
    AtomicInteger asked = new AtomicInteger();
    SharedToken busy =
        new SharedToken(
            _ -> {},
            _ -> 0,
            _ -> {
              asked.incrementAndGet();
              return 0;
            });
    IntStream.rangeClosed(1, 100_000)
        .parallel()
        .forEach(xid -> busy.share(Committed.ofRows(xid).by(xid), 1));
    assertEquals(100_000, busy.forReads(2));
    assertTrue(asked.get() <= 16, asked + " are unnamed");
  }
}
