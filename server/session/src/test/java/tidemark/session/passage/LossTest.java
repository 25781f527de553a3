package tidemark.session.passage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossTest {
  @ParameterizedTest
  @CsvSource({
    "'', READS, 72000, false",
    "'', WRITES, 08006, false",
    "'', COMMIT, 08007, true",
    "READY_INSIDE, WRITES, 08006, true",
    "READY_INSIDE, COMMIT, 08007, true",
    "READY_INSIDE UNPINNED READY_OUTSIDE, READS, 72000, false",
    "READY_INSIDE PINNED READY_OUTSIDE, READS, 08006, true",
    "PINNED READY_OUTSIDE READY_INSIDE READY_OUTSIDE, COMMIT, 08007, true",
    "PINNED READY_OUTSIDE UNPINNED READY_OUTSIDE, COMMIT, 08007, true"
  })
  void aLostPipeEndsASessionOnlyIfPostgresHeldOrMayYetCommitSomethingOfIt(
      String events, Loss.Stake stake, String state, boolean endsSession) {
    Hold hold = Hold.CLOSED;
    for (String event : ("OPENED " + events).trim().split(" ", -1)) {
      hold = hold.after(Hold.Event.valueOf(event));
    }
    Loss loss = Loss.of(true, hold, stake);
    assertEquals(state, loss.error().state());
    assertEquals(endsSession, loss.endsSession());
  }
}
