package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tidemark.core.SqlState;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.store.rows.StoreLimits;

/** All that open transactions make the leader keep is counted. */
class OpenTransactionsTest {
  private static final int LIMIT_BYTES = 4 << 20;
  private static final String WIDE = "x".repeat(50_000);

  private final SimulatedReplicas replicas =
      new SimulatedReplicas(
          1, 1, new StoreLimits(600, 2_000, 256 << 10, LIMIT_BYTES, 60_000_000, 64 << 20));

  private String send(UUID id, int part, Write.Ending ending, Write.Step... steps) {
    Write write = Sql.part(id, part, ending, steps);
    long issuedTs = replicas.database().closedTs();
    WriteOutcome outcome = replicas.get(reply -> replicas.database().write(write, issuedTs, reply));
    return Sql.state(outcome);
  }

  @Test
  void theArgumentsOfWhatATransactionHasReadCount() {
    replicas.run("CREATE TABLE t (id int PRIMARY KEY, body text)");
    UUID id = UUID.randomUUID();
    String state = "ok";
    int part = 0;
    for (; state.equals("ok") && part < 2 * LIMIT_BYTES / WIDE.length(); part++) {
      Write.Step read = Sql.step("SELECT id FROM t WHERE id = $1 AND body = $2", part, WIDE);
      state = send(id, part, Write.Ending.STAY_OPEN, read);
    }
    assertEquals(SqlState.PROGRAM_LIMIT_EXCEEDED, state);
    assertTrue(part > LIMIT_BYTES / WIDE.length() / 2, "refused at part " + part);
  }

  @Test
  void manySmallOnesAreRefusedInTheEndAndTheirRoomComesBack() {
    replicas.run("CREATE TABLE t (id int PRIMARY KEY, body text)");
    List<UUID> open = new ArrayList<>();
    String state = "ok";
    while (state.equals("ok") && open.size() < 1_000) {
      open.add(UUID.randomUUID());
      state = send(open.getLast(), 0, Write.Ending.STAY_OPEN, insert(open.size(), WIDE));
    }
    assertEquals(SqlState.OVERLOADED, state);
    open.removeLast();
    assertEquals("ok", send(UUID.randomUUID(), 0, Write.Ending.STAY_OPEN, insert(-1, "short")));

    open.forEach(id -> assertEquals("ok", send(id, 1, Write.Ending.ROLL_BACK)));
    for (int i = 0; i < 200; i++) {
      assertEquals("ok", send(UUID.randomUUID(), 0, Write.Ending.STAY_OPEN, insert(i, WIDE)));
    }
  }

  private static Write.Step insert(int id, String body) {
    return Sql.step("INSERT INTO t VALUES ($1, $2)", id, body);
  }
}
