package tidemark.check.judge;

/** What a history is judged against. docs/guarantees.md states each in full. */
public enum Promise {
  SAVED("a confirmed write is saved"),
  HOME_ONLY("a write waits for no far cache"),
  ONE_ORDER("a commit is above every label seen before it"),
  TOKEN("a read reflects its token"),
  POOL("a pool's other connections read its write"),
  SNAPSHOT("a result is the database's at its label"),
  PINNED("a REPEATABLE READ keeps one snapshot"),
  FRESH("a read is within its staleness bound"),
  REJOIN("no label is below the recovered watermark"),
  SERIALIZABLE("transactions that write are serializable"),
  AT_MOST_ONCE("a write is applied at most once"),
  FAILED_WRITE("a write that failed never commits"),
  UNKNOWN_WRITE("a write in doubt is applied wholly or not at all"),
  WRITE_ORDER("a write in doubt never follows its client's next"),
  NEWS("a listener hears each commit once, and can read it"),
  STATE("a pinned session keeps its state, or is ended"),
  ERRORS("every error is a documented one"),
  IN_TIME("a statement is answered within 5 s, and 0.25 s of slack"),
  IN_TIME_OF_LOCKS("or, behind a lost node's locks, 10.25 s after its loss"),
  SERVICE("caches serve most reads, and all nodes recover");

  private final String wording;

  Promise(String wording) {
    this.wording = wording;
  }

  String wording() {
    return wording;
  }
}
