package tidemark.bench.pg;

/** How a {@link Request} ended. */
public sealed interface Reply {
  /** The source of a read that Tidemark left to PostgreSQL. */
  String PASSED_THROUGH = "postgres";

  /**
   * A success.
   *
   * @param label {@code tidemark.snapshot}; 0 from a server that has no labels. For a read that was
   *     passed through, the token that it returned.
   * @param token the connection's token when the last statement began
   * @param rows the last statement's rows, in COPY's text format
   */
  record Answered(long label, long token, String source, byte[] rows, String node)
      implements Reply {}

  /** {@code code} is an SQLSTATE or one of the constants. */
  record Failed(String code, String message) implements Reply {
    public static final String UNSENT = "unsent";
    public static final String LOST = "lost";
    public static final String TIMEOUT = "timeout";

    /** Whether a write that ended so may have committed. */
    public boolean outcomeUnknown() {
      return code.equals("08007") || code.equals(LOST) || code.equals(TIMEOUT);
    }
  }
}
