package tidemark.check.judge;

import tidemark.check.history.History;

/** Judges a history against every promise. */
public final class Judge {
  private Judge() {}

  public static Findings judge(History history) {
    Findings findings = new Findings();
    Labels.judgeReads(history, findings);
    if (history.isWitnessed()) {
      Testimony.judge(history, findings);
      SealedStates.judge(history, findings);
    } else {
      Labels.judgeCommits(history, findings);
      Replay.judge(history, Receipts.judge(history, findings), findings);
    }
    Service.judge(history, findings);
    return findings;
  }
}
