package tidemark.check.judge;

import tidemark.check.history.History;

/** Judges a history against every promise. */
public final class Judge {
  private Judge() {}

  public static Findings judge(History history) {
    Findings findings = new Findings();
    Labels.judge(history, findings);
    Replay.judge(history, Receipts.judge(history, findings), findings);
    Service.judge(history, findings);
    return findings;
  }
}
