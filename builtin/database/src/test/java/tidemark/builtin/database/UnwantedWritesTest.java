package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlState;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.store.rows.StoreLimits;

/** Writes that are given up, and writes with large results. */
class UnwantedWritesTest {
  private static final int ROWS = 60;

  @Test
  void aWriteGivenUpAtAnyMomentHasOneOutcomeThatMatchesTheTable() {
    Set<String> seen = new TreeSet<>();
    for (int seed = 0; seed < 150; seed++) {
      SimulatedReplicas replicas = loaded(seed, SimulatedReplicas.TINY, "''");
      replicas.workerNanos = 15 * Scheduler.MILLIS;
      long issuedTs = replicas.database().closedTs();
      List<Write> writes = new ArrayList<>();
      List<Answer<WriteOutcome>> answers = new ArrayList<>();
      // Two bulk rewrites take turns, the third loses conflicts, and the small one is held up by
      // it.
      for (String where : List.of("", "", " WHERE id IN (SELECT id FROM t)", " WHERE id = 1")) {
        Write write = Sql.whole(Sql.step("UPDATE t SET n = n + 1" + where));
        Answer<WriteOutcome> answer = new Answer<>();
        long untilNanos =
            replicas.world.nowNanos() + replicas.world.newRandom().nextLong(200) * Scheduler.MILLIS;
        replicas
            .database()
            .write(
                write,
                issuedTs,
                Reply.of(
                    answer::succeed, answer::fail, () -> replicas.world.nowNanos() < untilNanos));
        writes.add(write);
        answers.add(answer);
      }
      List<String> states =
          answers.stream().map(answer -> Sql.state(replicas.await(answer).value)).toList();
      seen.addAll(states);

      replicas.elect(replicas.members.getLast());
      replicas.settle();
      for (int i = 0; i < writes.size(); i++) {
        Write repeat = writes.get(i);
        assertEquals(
            states.get(i),
            Sql.state(replicas.get(reply -> replicas.database().write(repeat, issuedTs, reply))));
      }
      assertEquals(
          "" + Collections.frequency(states, "ok"),
          replicas.select("SELECT n FROM t WHERE id = 1"));
      replicas.run("UPDATE t SET n = 0");
    }
    assertEquals(Set.of("ok", SqlState.CANCELLED), seen);
  }

  @Test
  void largeResultsAreRationedAndKeepNoOtherWriteFromCommitting() {
    SimulatedReplicas replicas = loaded(1, StoreLimits.DEFAULT, "'" + "x".repeat(50_000) + "'");
    int committed = 0;
    for (int i = 0; i < 150; i++) {
      Write write =
          Sql.whole(
              Sql.step("UPDATE t SET n = n + 1 WHERE id = 1"), Sql.step("SELECT body FROM t"));
      long issuedTs = replicas.database().closedTs();
      WriteOutcome first = replicas.get(reply -> replicas.database().write(write, issuedTs, reply));
      WriteOutcome again = replicas.get(reply -> replicas.database().write(write, issuedTs, reply));
      assertEquals(first.label(), again.label());
      if (first.error() == null) {
        committed++;
        assertEquals(ROWS, again.results().getLast().rows().count());
      } else {
        assertEquals(SqlState.OVERLOADED, Sql.state(again));
      }
      replicas.run("INSERT INTO t VALUES ($1, 0, '')", -1);
      replicas.run("DELETE FROM t WHERE id = $1", -1);
    }
    assertTrue(committed > 20 && committed < 150, committed + " committed");
    assertEquals("" + committed, replicas.select("SELECT n FROM t WHERE id = 1"));
  }

  private static SimulatedReplicas loaded(long seed, StoreLimits limits, String body) {
    SimulatedReplicas replicas = new SimulatedReplicas(seed, 2, limits);
    replicas.run("CREATE TABLE t (id int PRIMARY KEY, n int, body text)");
    replicas.run(
        "INSERT INTO t SELECT g, 0, %s FROM generate_series(1, %d) g".formatted(body, ROWS));
    return replicas;
  }
}
