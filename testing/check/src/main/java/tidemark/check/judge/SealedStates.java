package tidemark.check.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;
import tidemark.check.model.Warehouse;

/**
 * In front of PostgreSQL: compares each read with what PostgreSQL held at the seal that follows its
 * label. Every seal is a heartbeat, but a heartbeat that a fault or a migration overtook is no
 * seal. So one may be skipped, if all the reads up to a later one agree with that later one.
 */
final class SealedStates {
  private final NavigableMap<Long, Warehouse> atHeartbeat = new TreeMap<>();
  private final Map<Long, Long> signedTsById = new HashMap<>();

  /** By the time at which it was sent, a write's token. No earlier read can reflect more. */
  private final NavigableMap<Long, Long> tokenBySentUs = new TreeMap<>();

  private SealedStates(History history) {
    Warehouse state = Warehouse.EMPTY;
    for (Witnessed commit : history.all(Witnessed.class)) {
      for (Statement change : commit.changes()) {
        state = Objects.requireNonNull(state.run(change)).state();
        if (change.form() == Form.SIGN) {
          signedTsById.putIfAbsent(change.args().getFirst(), commit.ts());
        }
      }
      if (commit.isHeartbeat()) {
        atHeartbeat.put(commit.ts(), state);
      }
    }
    atHeartbeat.put(Long.MAX_VALUE, state);
    for (Write write : history.commits()) {
      tokenBySentUs.put(write.sentUs(), write.commitTs());
    }
  }

  static void judge(History history, Findings findings) {
    SealedStates states = new SealedStates(history);
    NavigableMap<Long, List<Read>> unjudged = new TreeMap<>();
    for (Read read : history.labelledReads()) {
      unjudged.computeIfAbsent(read.label(), _ -> new ArrayList<>()).add(read);
    }
    while (!unjudged.isEmpty()) {
      long sealTs = states.nextSeal(unjudged);
      Map<Long, List<Read>> due = unjudged.headMap(sealTs, true);
      for (Read read : due.values().stream().flatMap(List::stream).toList()) {
        List<List<Long>> expected = states.rows(read.statement(), sealTs);
        findings.check(
            Promise.SNAPSHOT,
            expected.equals(read.rows()),
            () ->
                "at %d it %s: %s"
                    .formatted(sealTs, Replay.difference(read.rows(), expected), read));
      }
      due.clear();
    }
  }

  /** The first heartbeat that fits all the reads up to it, or if none does just the first. */
  private long nextSeal(NavigableMap<Long, List<Read>> unjudged) {
    long firstTs = atHeartbeat.ceilingKey(unjudged.firstKey());
    var laterWrite =
        tokenBySentUs.higherEntry(unjudged.firstEntry().getValue().getFirst().answeredUs());
    long lastTs = laterWrite == null ? Long.MAX_VALUE : Math.max(firstTs, laterWrite.getValue());
    return atHeartbeat.subMap(firstTs, true, lastTs, true).keySet().stream()
        .filter(
            ts ->
                unjudged.headMap(ts, true).values().stream()
                    .flatMap(List::stream)
                    .allMatch(read -> rows(read.statement(), ts).equals(read.rows())))
        .findFirst()
        .orElse(firstTs);
  }

  private List<List<Long>> rows(Statement query, long ts) {
    if (!query.form().readsReceipts()) {
      return Objects.requireNonNull(Objects.requireNonNull(atHeartbeat.get(ts)).run(query)).rows();
    }
    return (query.form() == Form.ALL_RECEIPTS ? signedTsById.keySet() : query.args())
        .stream()
            .filter(id -> signedTsById.containsKey(id) && signedTsById.get(id) <= ts)
            .sorted()
            .map(id -> List.of(id, 1L))
            .toList();
  }
}
