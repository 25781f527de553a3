package tidemark.session.state;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import tidemark.sql.exec.TimeSpan;

/**
 * The latest {@code now()} under which all that the site has answered in a transaction is right.
 *
 * @param micros since 1970, by PostgreSQL's clock
 * @param sinceNanos when the site first relied on it
 */
public record LatestStart(long micros, long sinceNanos) {
  /** It leaves the rest of the {@link TimeSpan} for the hand-over. */
  private static final long PATIENCE_NANOS = TimeSpan.MICROS * 1_000 / 3;

  /** When the transaction has to go to PostgreSQL. */
  public long dueNanos() {
    return sinceNanos + PATIENCE_NANOS;
  }

  public long expiryNanos() {
    return sinceNanos + TimeSpan.MICROS * 1_000;
  }

  /** Has a transaction's beginning fail if it is too late. All of one Query has the same time. */
  String guarding(String beginning) {
    return """
        BEGIN;SELECT CASE WHEN pg_catalog.now() OPERATOR(pg_catalog.>) '%s'::pg_catalog.timestamptz
          THEN 'its reads in the site rest on an earlier now()' END::pg_catalog.bool;ROLLBACK;%s"""
        .formatted(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), beginning);
  }
}
