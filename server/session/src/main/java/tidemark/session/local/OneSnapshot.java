package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.origin.Backend;
import tidemark.origin.LogSight;
import tidemark.session.passage.Passage;
import tidemark.session.requests.Fetch;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;

/**
 * Gives all queries of a read-only {@code REPEATABLE READ} transaction one timestamp, if they come
 * in one group with its end. PostgreSQL then never has to take over that snapshot, which it could
 * not: either the site answers all of them, or none.
 */
final class OneSnapshot {
  private final Backend backend;
  private final State state;
  private List<WaitingMessage> group = List.of();

  /** The number of the first transaction that has had no query before this group. */
  private long firstFresh;

  private Fetch.@Nullable Pin pin;
  private long pinnedTransaction = -1;
  private long proofNanos;

  /** No earlier than the end of the seal whose rows its queries have shown. */
  private long shownTs;

  OneSnapshot(Backend backend, State state) {
    this.backend = backend;
    this.state = state;
  }

  /** Without this call, no transaction gets one. */
  void beginGroup(List<WaitingMessage> messages) {
    group = messages;
    firstFresh = state.transactionsEnded + (state.hasQueried && state.status != 'I' ? 1 : 0);
  }

  /** Gives whether the present transaction, which the site holds, is to have one. */
  boolean maybeTake(Passage passage) {
    if (!isTaken()
        && state.status == 'T'
        && state.isReadOnly
        && state.isolation.equals("repeatable read")
        && state.transactionsEnded >= firstFresh
        && group.stream()
            .map(passage::textOf)
            .filter(Objects::nonNull)
            .anyMatch(text -> text.traits().endsTransaction)) {
      pinnedTransaction = state.transactionsEnded;
      pin = null;
    }
    return isTaken();
  }

  boolean isTaken() {
    return pinnedTransaction == state.transactionsEnded;
  }

  /**
   * Where a read of that transaction has to run.
   *
   * @param earlier what an earlier run of the group has asked for it
   * @param sharedTs covers the writes of the role's other sessions
   */
  Fetch.Pin pinFor(@Nullable Fetch<?> earlier, long sharedTs) {
    if (pin != null && state.staleness.sinceNanos() != proofNanos) {
      throw because("it was handed a token that may be later than its snapshot");
    }
    proofNanos = state.staleness.sinceNanos();
    if (pin == null
        && earlier != null
        && earlier.pin != null
        && earlier.pin.ts() >= state.token
        && earlier.maxStalenessNanos <= state.stalenessNanos()) {
      pin = earlier.pin;
    } else if (pin == null) {
      LogSight sight = backend.sight(Math.max(state.token, sharedTs), state.stalenessNanos());
      if (sight == null || !sight.isFloorProved()) {
        throw because("only home can say how fresh its snapshot has to be");
      }
      pin = new Fetch.Pin(sight.history(), Math.max(sight.floorTs(), sight.closedTs()));
    }
    return pin;
  }

  /** A pin inside a seal shows all of that seal. */
  void onAnswered(Fetch.Pin used) {
    LogSight sight = backend.sight(0, state.stalenessNanos());
    if (sight == null || sight.closedTs() < used.ts()) {
      throw because("the site's log is behind");
    }
    shownTs = sight.closedTs();
  }

  /** The session's token may rise above the pin only now that the transaction is over. */
  void onIdle() {
    state.raiseToken(shownTs);
  }

  void requireEnded() {
    if (isTaken()) {
      throw because("its transaction is repeatable read, and outlasts its pipeline");
    }
  }
}
