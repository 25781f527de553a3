package tidemark.transport.wire;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;

/** Logs why connections fail, at most once a second, because a failing peer retries at once. */
public final class Complaints {
  private static final Logger LOG = LoggerFactory.getLogger(Complaints.class);

  private long quietUntilNanos = System.nanoTime();

  public synchronized void report(String event, Throwable cause) {
    long nowNanos = System.nanoTime();
    if (nowNanos - quietUntilNanos >= 0) {
      quietUntilNanos = nowNanos + Scheduler.SECONDS;
      LOG.warn("{}: {}", event, cause.toString());
    }
  }
}
