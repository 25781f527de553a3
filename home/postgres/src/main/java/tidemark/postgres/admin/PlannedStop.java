package tidemark.postgres.admin;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.connect.Link;

/**
 * The {@link StopNotice} that the leading home node obeys, until its time is up or another run of a
 * primary answers. Thread-safe.
 */
public final class PlannedStop {
  public static final Lack UPGRADE =
      new Lack(
          "the slot has been given up for an upgrade of PostgreSQL",
          "start the upgraded server, or run `tidemark postgres resume`");

  private static final Logger LOG = LoggerFactory.getLogger(PlannedStop.class);

  /**
   * The mirror resumes in about this long, if the statements that have waited stay out of its way.
   */
  private static final long HEAD_START_NANOS = 500 * Scheduler.MILLIS;

  private @Nullable StopNotice notice;
  private String stoppingRun = "";
  private long untilNanos = System.nanoTime();

  /** Takes up a notice that is being announced. */
  void listen(Link link) throws SQLException {
    StopNotice found = StopNotice.find(link).orElse(null);
    if (found != null) {
      obey(found, link.serverStart());
      found.acknowledge(link);
    }
  }

  /** Takes up a notice that was found on this run of a primary. */
  public synchronized void obey(StopNotice found, String run) {
    if (!found.equals(notice)) {
      LOG.info("Statements that need PostgreSQL wait for up to {} s", found.longest().toSeconds());
      notice = found;
      stoppingRun = run;
      untilNanos = System.nanoTime() + found.longest().toNanos();
    }
  }

  /** A run of a primary has answered, unless that is empty. */
  public synchronized void onServer(String run) {
    if (run.isEmpty() || run.equals(stoppingRun)) {
      return;
    }
    stoppingRun = "";
    if (untilNanos - System.nanoTime() > HEAD_START_NANOS) {
      LOG.info("PostgreSQL is back, so statements go on");
      untilNanos = System.nanoTime() + HEAD_START_NANOS;
    }
  }

  /** That of the last notice that it has taken up; 0 if there was none. */
  public synchronized long noticeId() {
    return notice == null ? 0 : notice.id();
  }

  /** Another home node has heard a later notice than this one. */
  public synchronized void overrule(long id) {
    if (id == noticeId()) {
      untilNanos = System.nanoTime();
    }
  }

  public synchronized boolean isOn() {
    return System.nanoTime() - untilNanos < 0;
  }

  public synchronized boolean forbidsSlot() {
    return isOn() && notice != null && notice.dropsSlot() && !stoppingRun.isEmpty();
  }
}
