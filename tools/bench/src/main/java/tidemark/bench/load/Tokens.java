package tidemark.bench.load;

/** How readers carry tokens. */
public enum Tokens {
  /** Each user carries their own from read to read, and replaces the connection's with it. */
  USER,
  /**
   * A connection keeps its token, which rises with every read. Users add only their own writes'.
   */
  POOLED,
  /** No connection is ever handed one, as in an application that knows nothing of Tidemark. */
  NONE
}
