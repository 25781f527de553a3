package tidemark.session.passage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.passthrough.tunnel.ServerHistory;
import tidemark.passthrough.wire.Profile;
import tidemark.session.state.State;
import tidemark.session.verdicts.PostgresSettings;

/** A session is handed a position that only home can place, and home answers with a token. */
class CoveredPositionTest {
  private static final Profile PROFILE = new Profile(true, Map.of(), Map.of(), Map.of(), Map.of());

  private long nowNanos = 1;
  private final OwnSettings settings = new OwnSettings(() -> ServerHistory.NONE);
  private final State state =
      new State(new PostgresSettings(PROFILE, Map.of()), State.Staleness.DEFAULT, () -> nowNanos);

  @Test
  void readsNeedNoProofBesideATokenThatCoversThePosition() {
    state.demandProofFromNow();
    beginGroup();
    answer();
    assertFalse(settings.isTokenShort(state));
    assertEquals(State.Staleness.DEFAULT.limitNanos(), state.stalenessNanos());
  }

  @Test
  void readsInATransactionNeedAProofBesideTheToken() {
    state.demandProofFromNow();
    beginGroup();
    state.status = 'T';
    answer();
    assertEquals(100, state.stalenessNanos());
  }

  @Test
  void readsNeedAProofIfTheTokenMayBeFromBeforeThePosition() {
    beginGroup();
    state.demandProofFromNow();
    answer();
    assertEquals(100, state.stalenessNanos());
  }

  private void beginGroup() {
    var _ = settings.beginGroup(false, state);
  }

  private void answer() {
    nowNanos += 100;
    settings.onCovered(state);
  }
}
