package tidemark.simulator;

import java.util.function.Supplier;

/** What Tidemark promises, each as the simulator checks it. */
public enum Promise {
  /** Rows and columns are those of the model at the label, a timestamp that home has closed. */
  RESULT_MATCHES_LABEL,
  /** A label is at or above the token, and is the pinned snapshot if there is one. */
  LABEL_COVERS_TOKEN,
  /** Without a token, a read reflects every write that its cache has confirmed to its role. */
  SHARED_TOKEN_COVERS_WRITES,

  /** A session has the settings and locks that it has made, and no other session's. */
  SESSION_IS_ITS_OWN,

  /** A label covers every commit that was durable {@code max_staleness} before the read began. */
  STALENESS_BOUND,
  /** A catalog query covers the token and the staleness bound, and a description the token. */
  SCHEMA_IS_FRESH,
  /** A cache gives no label below its recovered watermark. */
  RECOVERED_WATERMARK,
  /** A token that a restore has lost is never honoured in the new history. */
  ONE_HISTORY,
  /** A confirmed write is in the durable log, at its label. */
  CONFIRMED_WRITE_IS_SAVED,
  /** With every cache stopped, home confirms writes as fast as ever. */
  WRITES_WAIT_ONLY_FOR_HOME,
  /** A write commits at most once, and nothing commits that was not asked for. */
  WRITE_APPLIES_ONCE,
  /** A write that got any error but 08007 never commits. */
  ERROR_MEANS_NOT_COMMITTED,
  /** A transaction saw what it would have seen had it run alone at its commit timestamp. */
  SERIALIZABLE,
  /** No session overwrites a value that had been replaced when it last read that, a moment ago. */
  NO_LOST_UPDATE,
  /** An error is one that the statement, the faults or a state that it may see can explain. */
  ERROR_HAS_CAUSE,
  /** A running node answers each pipeline within five seconds. */
  ANSWER_IN_TIME,
  /** After the faults end, every cache takes writes and serves repeated reads in its site. */
  SERVICE_RETURNS;

  /** A promise that was not kept. It is an error, so that no handler in the product catches it. */
  public static final class Broken extends AssertionError {
    private static final long serialVersionUID = 1;

    private final Promise promise;

    private Broken(Promise promise, String detail) {
      super(promise + ": " + detail);
      this.promise = promise;
    }

    public Promise promise() {
      return promise;
    }
  }

  public void require(boolean kept, Supplier<String> detail) {
    if (!kept) {
      throw broken(detail.get());
    }
  }

  public Broken broken(String detail) {
    return new Broken(this, detail);
  }
}
