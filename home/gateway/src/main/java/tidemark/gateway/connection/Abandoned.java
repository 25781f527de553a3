package tidemark.gateway.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;

/**
 * Stops the server processes of connections that are given up in the middle of a statement, and
 * says when each has gone. A reset alone is noticed only at PostgreSQL's next check, which a
 * session can turn off and a proxy can hold up, so the statement is cancelled too. A process that
 * has yet to read its statement ignores both, so one that lingers is terminated.
 */
public final class Abandoned {
  private static final Logger LOG = LoggerFactory.getLogger(Abandoned.class);
  private static final long FIRST_PAUSE_NANOS = 10 * Scheduler.MILLIS;
  private static final long LONGEST_PAUSE_NANOS = 500 * Scheduler.MILLIS;

  /** While no census can be had, a process is taken to notice its reset within this. */
  private static final long UNSEEN_NANOS = 2 * Scheduler.SECONDS;

  /** Most have gone by then, and termination takes a connection beyond the pool's. */
  private static final long LINGERING_NANOS = 250 * Scheduler.MILLIS;

  /** Looks at processes from another connection. */
  public interface Census {
    /** Gives those that are still there, on the scheduler's thread, or null if it cannot tell. */
    void find(List<Integer> pids, Consumer<@Nullable Map<Integer, Sighting>> then);
  }

  /**
   * A process that is still there.
   *
   * @param server the run of the server that has the process
   * @param mayAwaitStandby if so, a cancel could make a commit visible that no standby has
   */
  public record Sighting(String server, boolean mayAwaitStandby) {}

  private static final class Backend {
    final ServerConnection connection;
    final String server;
    final Runnable onGone;
    long abandonedNanos;
    long seenNanos;
    long nextTerminationAgeNanos = LINGERING_NANOS;
    boolean isCancelling;

    Backend(ServerConnection connection, String server, Runnable onGone) {
      this.connection = connection;
      this.server = server;
      this.onGone = onGone;
    }
  }

  private final Scheduler scheduler;
  private final Dialler dialler;
  private final Census census;
  private final List<Backend> processes = new ArrayList<>();
  private long pauseNanos;

  /** A timer of an earlier round does nothing. */
  private long round;

  private boolean isLooking;
  private boolean isTerminating;

  public Abandoned(Scheduler scheduler, Dialler dialler, Census census) {
    this.scheduler = scheduler;
    this.dialler = dialler;
    this.census = census;
  }

  /** Gives up a connection to that run of a server. */
  public void add(ServerConnection connection, String server, Runnable onGone) {
    connection.reset();
    Backend process = new Backend(connection, server, onGone);
    process.seenNanos = scheduler.nowNanos();
    process.abandonedNanos = process.seenNanos;
    processes.add(process);
    pauseNanos = FIRST_PAUSE_NANOS;
    look();
  }

  private void look() {
    if (isLooking || processes.isEmpty()) {
      return;
    }
    isLooking = true;
    long thisRound = ++round;
    List<Backend> sought = List.copyOf(processes);
    census.find(
        sought.stream().map(it -> it.connection.pid()).toList(),
        found -> {
          sought.forEach(process -> judge(process, found));
          isLooking = false;
          scheduler.schedule(
              pauseNanos,
              () -> {
                if (round == thisRound) {
                  look();
                }
              });
          pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        });
  }

  private void maybeTerminate(Backend process) {
    if (isTerminating || ageNanos(process) < process.nextTerminationAgeNanos) {
      return;
    }
    isTerminating = true;
    process.nextTerminationAgeNanos = 4 * ageNanos(process);
    int pid = process.connection.pid();
    Consumer<SqlException> log =
        error -> LOG.warn("Cannot end the abandoned process {}: {}", pid, error.getMessage());
    dialler.dial(
        process.connection.login,
        Reply.of(
            own ->
                Termination.run(
                    scheduler,
                    own,
                    Termination.sqlUnlessCommitting(pid, ageNanos(process)),
                    log,
                    () -> isTerminating = false),
            error -> {
              log.accept(error);
              isTerminating = false;
            }));
  }

  private long ageNanos(Backend process) {
    return scheduler.nowNanos() - process.abandonedNanos;
  }

  private void judge(Backend process, @Nullable Map<Integer, Sighting> found) {
    Sighting sighting = found == null ? null : found.get(process.connection.pid());
    if (sighting != null && sighting.server.equals(process.server)) {
      process.seenNanos = scheduler.nowNanos();
      if (!sighting.mayAwaitStandby && !process.isCancelling) {
        process.isCancelling = true;
        dialler.cancel(process.connection, () -> process.isCancelling = false);
      }
      maybeTerminate(process);
    } else if (found != null || scheduler.nowNanos() - process.seenNanos >= UNSEEN_NANOS) {
      processes.remove(process);
      process.onGone.run();
    }
  }
}
