package tidemark.origin;

import tidemark.core.Reply;

/** The way to change the database. */
public interface Writes {
  /**
   * How long after its {@code issuedTs} a write may start. Its site then gives it up, and it could
   * undo its client's next.
   */
  long START_WITHIN_MICROS = 4_000_000;

  /** Outcomes are kept for longer than this after a write's {@code issuedTs}. */
  long WRITE_LIFETIME_MICROS = 10_000_000;

  /**
   * Runs a write at most once, however often and at whichever replica it is asked for. A repeat
   * gets the first one's outcome, be that an error. Fails with {@link Database#UNAVAILABLE} or
   * 53000 when this attempt has no outcome to give, and with 08007 when the write is too old to
   * tell. If it ceases to be wanted before it has committed, its outcome may be 57014.
   *
   * @param issuedTs the time at home when the wait for the write began, the same in every attempt
   */
  void write(Write write, long issuedTs, Reply<WriteOutcome> reply);
}
