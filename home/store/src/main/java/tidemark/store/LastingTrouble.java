package tidemark.store;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a trouble every few seconds, once it has lasted that long. One thread at a time uses it. */
public final class LastingTrouble {
  private static final Logger LOG = LoggerFactory.getLogger(LastingTrouble.class);
  private static final Duration PERIOD = Duration.ofSeconds(10);

  private long warnedNanos = System.nanoTime();

  public void note(@Nullable String trouble) {
    if (trouble == null) {
      warnedNanos = System.nanoTime();
    } else if (System.nanoTime() - warnedNanos > PERIOD.toNanos()) {
      warnedNanos = System.nanoTime();
      LOG.warn(trouble);
    }
  }
}
