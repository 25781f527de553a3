package tidemark.check.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidemark.check.history.Event.Followed;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;

/** Checks that a write in doubt has committed before its client's next confirmed one, or never. */
final class WriteOrder {
  /** For the database to stop a write that it was running, as one that waited for a lock. */
  private static final long STOPPING_US = 1_000_000;

  private WriteOrder() {}

  static void judgeWitnessed(History history, Findings findings) {
    Map<Long, Long> positions = new HashMap<>();
    Testimony.commitsById(history).forEach((id, commits) -> positions.put(id, commits.getLast()));
    judge(history, positions, findings);
  }

  static void judgeByReceipts(
      History history, List<Receipts.Unplaced> unplaced, Findings findings) {
    Map<Long, Long> earliest = new HashMap<>();
    history.commits().forEach(write -> earliest.put(write.id(), write.commitTs()));
    unplaced.forEach(each -> earliest.put(each.write().id(), each.afterTs() + 1));
    judge(history, earliest, findings);
  }

  /**
   * @param commits when each confirmed write committed, and when one in doubt did at the earliest
   */
  private static void judge(History history, Map<Long, Long> commits, Findings findings) {
    Map<Long, Write> writes = new HashMap<>();
    history.all(Write.class).forEach(write -> writes.put(write.id(), write));
    for (Followed pair : history.all(Followed.class)) {
      Write doubted = Objects.requireNonNull(writes.get(pair.doubtedId()));
      Write later = Objects.requireNonNull(writes.get(pair.laterId()));
      long doubtedTs = commits.getOrDefault(doubted.id(), 0L);
      long laterTs = commits.getOrDefault(later.id(), Long.MAX_VALUE);
      if (Receipts.isSigned(doubted) && (pair.sameSession() || wasStopped(doubted, later))) {
        findings.check(
            Promise.WRITE_ORDER,
            doubtedTs <= laterTs,
            () ->
                "it committed at %d, after %d: %s, then %s"
                    .formatted(doubtedTs, laterTs, doubted, later));
      }
    }
  }

  /** A client whose cache has died is told nothing, and a receipt alone waits for no lock. */
  private static boolean wasStopped(Write doubted, Write later) {
    return "08007".equals(doubted.error())
        && (doubted.steps().size() == 1 || later.sentUs() - doubted.answeredUs() > STOPPING_US);
  }
}
