package tidemark.store.commit;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Estimates the {@link Timestamps} of the built-in database's lost replicas, erring high. */
public final class FastClocks {
  /** The clock has made up for this much before a rebuilt database serves. */
  private static final long HARMLESS_LEAD_MICROS = TimeUnit.SECONDS.toMicros(1);

  /** The survivor may have lagged, or have had its own clock put right. */
  private static final long SLACK_MICROS = TimeUnit.HOURS.toMicros(1);

  private FastClocks() {}

  /**
   * How far timestamps may have come, if they were ahead when the survivor last heard one, and
   * otherwise 0. They never stand still, so the lost replicas will have kept that lead.
   */
  public static long reachedTs(long closedTs, Instant heard, Instant now) {
    return isAhead(closedTs, heard)
        ? closedTs + ChronoUnit.MICROS.between(heard, now) + SLACK_MICROS
        : 0;
  }

  public static boolean isAhead(long ts, Instant heard) {
    return ts - ChronoUnit.MICROS.between(Instant.EPOCH, heard) > HARMLESS_LEAD_MICROS;
  }
}
