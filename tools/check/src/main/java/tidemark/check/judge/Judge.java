package tidemark.check.judge;

import java.util.List;
import tidemark.check.history.Event.Observed;
import tidemark.check.history.History;

/** Judges a history against every promise. */
public final class Judge {
  private Judge() {}

  public static Findings judge(History history) {
    Findings findings = new Findings();
    Labels.judgeReads(history, findings);
    if (history.isWitnessed()) {
      Testimony.judge(history, findings);
      WriteOrder.judgeWitnessed(history, findings);
      SealedStates.judge(history, findings);
    } else {
      Labels.judgeCommits(history, findings);
      List<Receipts.Unplaced> unplaced = Receipts.judge(history, findings);
      WriteOrder.judgeByReceipts(history, unplaced, findings);
      Replay.judge(history, unplaced, findings);
    }
    for (Observed seen : history.all(Observed.class)) {
      findings.check(
          switch (seen.subject()) {
            case NEWS -> Promise.NEWS;
            case STATE -> Promise.STATE;
            case POOL -> Promise.POOL;
            case REFUSAL -> Promise.ERRORS;
          },
          seen.breach() == null,
          seen::toString);
    }
    Service.judge(history, findings);
    return findings;
  }
}
