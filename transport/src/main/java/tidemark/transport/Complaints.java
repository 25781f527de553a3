package tidemark.transport;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;

/** Logs why connections fail, at most once a second, because a failing peer retries at once. */
final class Complaints {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterNetwork.class);

  private long quietUntilNanos = System.nanoTime();

  synchronized void report(String event, Throwable cause) {
    long nowNanos = System.nanoTime();
    if (nowNanos - quietUntilNanos >= 0) {
      quietUntilNanos = nowNanos + Scheduler.SECONDS;
      LOG.warn("{}: {}", event, cause.toString());
    }
  }
}
