package tidemark.log;

/**
 * The time in PostgreSQL at a seal: one that its clock has shown, and no earlier than any commit so
 * far. A mirror's log has one with each seal that changes anything, and a few a second otherwise.
 *
 * @param micros since 1970
 */
public record Clock(long commitTs, long micros) implements LogRecord {
  static final Clock NONE = new Clock(0, 0);

  /**
   * Commits read the clock a little before they take their turn, so their times are not in order.
   */
  private static final long MAX_DISORDER_MICROS = 1_000_000;

  /** A longer step back is the clock's own. */
  Clock after(Clock earlier) {
    long behind = earlier.micros - micros;
    return behind > 0 && behind < MAX_DISORDER_MICROS ? new Clock(commitTs, earlier.micros) : this;
  }
}
