package tidemark.node.status;

/** Tells whether a node's clients have lately waited for logins more often than for statements. */
final class LoginWaits {
  private static final double MEMORY_SECONDS = 60;
  private static final int LEAST_SECONDS_WITH_LOGINS = 5;

  private long lastLogins;
  private long lastStatements;

  // Both fade with time.
  private double excess;
  private double secondsWithLogins;

  /** Takes the running totals of the logins and of the statements that have waited for home. */
  boolean dominate(long logins, long statements, double elapsedSeconds) {
    double kept = Math.exp(-elapsedSeconds / MEMORY_SECONDS);
    excess = excess * kept + (logins - lastLogins) - (statements - lastStatements);
    // A pool that opens all of its connections at once has nothing to gain.
    secondsWithLogins =
        secondsWithLogins * kept + (logins > lastLogins ? Math.min(1, elapsedSeconds) : 0);
    lastLogins = logins;
    lastStatements = statements;
    return excess > 0 && secondsWithLogins >= LEAST_SECONDS_WITH_LOGINS;
  }
}
