package tidemark.pgclient.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
 * has yet to read its statement ignores both, so one that lingers is terminated. A write is in
 * doubt until its process has gone or has that signal, however long PostgreSQL is out of reach.
 */
public final class AbandonedProcesses {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedProcesses.class);
  private static final long FIRST_PAUSE_NANOS = 10 * Scheduler.MILLIS;
  private static final long LONGEST_PAUSE_NANOS = 500 * Scheduler.MILLIS;

  /** While PostgreSQL refuses a census, a process is taken to notice its reset within this. */
  private static final long UNSEEN_NANOS = 2 * Scheduler.SECONDS;

  /** Most have gone by then, and termination takes a connection beyond the pool's. */
  private static final long LINGERING_NANOS = 250 * Scheduler.MILLIS;

  /** One that is seen for so long may be another, which has been given the same id. */
  public static final long LONGEST_DOUBT_NANOS = 60 * Scheduler.SECONDS;

  /** Looks at processes from another connection. */
  public interface Census {
    /** Answers on the scheduler's thread. */
    void find(List<Integer> pids, Consumer<Count> then);
  }

  /**
   * What a census gave.
   *
   * @param found those that are still there, or null if it cannot tell
   * @param isServerUp whether PostgreSQL has answered, if only with a refusal
   */
  public record Count(@Nullable Map<Integer, Sighting> found, boolean isServerUp) {}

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
    Runnable onGone;
    long abandonedNanos;
    long seenNanos;

    /** When its server was last out of reach, or else when it was abandoned. */
    long missedNanos;

    long nextTerminationNanos;
    boolean isInDoubt;
    boolean isCancelling;

    Backend(ServerConnection connection, String server, Runnable onGone) {
      this.connection = connection;
      this.server = server;
      this.onGone = onGone;
    }
  }

  /** Run when {@link #inDoubt} has changed. */
  public Runnable onDoubtsChanged = () -> {};

  private final Scheduler scheduler;
  private final Dialler dialler;
  private final Census census;
  private final List<Backend> processes = new ArrayList<>();
  private long pauseNanos;

  /** A timer of an earlier round does nothing. */
  private long round;

  private boolean isLooking;
  private boolean isTerminating;
  private boolean hasCensusFailed;

  public AbandonedProcesses(Scheduler scheduler, Dialler dialler, Census census) {
    this.scheduler = scheduler;
    this.dialler = dialler;
    this.census = census;
  }

  /**
   * Gives up a connection to that run of a server.
   *
   * @param onGone run once it need no longer count against the pool's size
   */
  public void add(ServerConnection connection, String server, boolean mayWrite, Runnable onGone) {
    connection.reset();
    Backend process = new Backend(connection, server, onGone);
    process.seenNanos = scheduler.nowNanos();
    process.abandonedNanos = process.seenNanos;
    process.missedNanos = process.seenNanos;
    process.nextTerminationNanos = process.seenNanos + LINGERING_NANOS;
    processes.add(process);
    setInDoubt(process, mayWrite);
    lookOften();
  }

  /** The connections whose writes could still start, or go on. */
  public Stream<ServerConnection> inDoubt() {
    return processes.stream().filter(it -> it.isInDoubt).map(it -> it.connection);
  }

  /** A write waits for these, with a connection, so PostgreSQL may be back. */
  public void onAwaited() {
    if (hasCensusFailed) {
      lookOften();
    }
  }

  private void setInDoubt(Backend process, boolean isInDoubt) {
    if (process.isInDoubt != isInDoubt) {
      process.isInDoubt = isInDoubt;
      onDoubtsChanged.run();
    }
  }

  private void lookOften() {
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
        count -> {
          hasCensusFailed = count.found == null;
          sought.forEach(process -> judge(process, count));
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
    long nowNanos = scheduler.nowNanos();
    if (isTerminating || nowNanos < process.nextTerminationNanos) {
      return;
    }
    isTerminating = true;
    process.nextTerminationNanos =
        nowNanos + 3 * Math.max(LINGERING_NANOS, nowNanos - process.missedNanos);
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
                    Termination.sql(List.of(pid), ageNanos(process)),
                    Reply.of(any -> setInDoubt(process, process.isInDoubt && !any), log),
                    () -> {
                      isTerminating = false;
                      lookOften();
                    }),
            error -> {
              log.accept(error);
              isTerminating = false;
            }));
  }

  private long ageNanos(Backend process) {
    return scheduler.nowNanos() - process.abandonedNanos;
  }

  private void judge(Backend process, Count count) {
    long nowNanos = scheduler.nowNanos();
    Map<Integer, Sighting> found = count.found;
    process.missedNanos = count.isServerUp ? process.missedNanos : nowNanos;
    Sighting sighting = found == null ? null : found.get(process.connection.pid());
    if (sighting != null && sighting.server.equals(process.server)) {
      process.seenNanos = nowNanos;
      if (nowNanos - process.missedNanos >= LONGEST_DOUBT_NANOS) {
        setInDoubt(process, false);
      }
      if (!sighting.mayAwaitStandby && !process.isCancelling) {
        process.isCancelling = true;
        dialler.cancel(process.connection, () -> process.isCancelling = false);
      }
      maybeTerminate(process);
    } else if (found != null || nowNanos - process.seenNanos >= UNSEEN_NANOS) {
      if (found != null || !process.isInDoubt || nowNanos - process.missedNanos >= UNSEEN_NANOS) {
        processes.remove(process);
        setInDoubt(process, false);
      }
      process.onGone.run();
      process.onGone = () -> {};
    }
  }
}
