package tidemark.check.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.history.History;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;
import tidemark.check.model.Warehouse;

/**
 * In front of PostgreSQL: compares each read with what PostgreSQL's commits up to its label give.
 */
final class SealedStates {
  private final NavigableMap<Long, Warehouse> afterCommit = new TreeMap<>();
  private final Map<Long, Long> signedTsById = new HashMap<>();

  private SealedStates(History history) {
    Warehouse state = Warehouse.EMPTY;
    afterCommit.put(Long.MIN_VALUE, state);
    for (Witnessed commit : history.all(Witnessed.class)) {
      for (Statement change : commit.changes()) {
        state = Objects.requireNonNull(state.run(change)).state();
        if (change.form() == Form.SIGN) {
          signedTsById.putIfAbsent(change.args().getFirst(), commit.ts());
        }
      }
      afterCommit.put(commit.ts(), state);
    }
  }

  static void judge(History history, Findings findings) {
    SealedStates states = new SealedStates(history);
    for (Read read : history.labelledReads()) {
      List<List<Long>> expected = states.rows(read.statement(), read.label());
      findings.check(
          Promise.SNAPSHOT,
          expected.equals(read.rows()),
          () -> "at its label it %s: %s".formatted(Replay.difference(read.rows(), expected), read));
    }
  }

  private List<List<Long>> rows(Statement query, long ts) {
    if (!query.form().readsReceipts()) {
      return Objects.requireNonNull(afterCommit.floorEntry(ts).getValue().run(query)).rows();
    }
    return (query.form() == Form.ALL_RECEIPTS ? signedTsById.keySet() : query.args())
        .stream()
            .filter(id -> signedTsById.containsKey(id) && signedTsById.get(id) <= ts)
            .sorted()
            .map(id -> List.of(id, 1L))
            .toList();
  }
}
