package tidemark.gateway.protocol;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.gateway.lending.StoppedProcesses.Finding;
import tidemark.gateway.lending.StoppedProcesses.Watched;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** When a silent process is given up, by a clock that no busy machine can hold up. */
class ReplyWatchdogTest {
  private static final long TICK_NANOS = 100 * MILLIS;
  private static final long EXAMINATION_NANOS = 200 * MILLIS;

  /** That leaves the error time to reach the farthest site within the promised 5 s. */
  private static final long DUE_NANOS = 4_750 * MILLIS;

  private final World world = new World(1);
  private final SimNode home = world.start("db-1", "home");
  private final ArrayDeque<Finding> findings = new ArrayDeque<>();
  private long answers;
  private boolean isServerHeard = true;

  private final ReplyWatchdog watchdog =
      new ReplyWatchdog(
          home,
          new Watched() {
            @Override
            public long transfers() {
              return 0;
            }

            @Override
            public long knock() {
              return isServerHeard ? ++answers : answers;
            }

            @Override
            public void examine(boolean isInTransaction, Consumer<Finding> then) {
              home.schedule(EXAMINATION_NANOS, () -> then.accept(findings.remove()));
            }
          });

  @Test
  void anUnreadStatementIsGivenUpInTime() {
    findings.add(Finding.UNREAD);
    assertTrue(comesWithin(DUE_NANOS, () -> watchdog.findsItStopped(false)));
  }

  @Test
  void aStatementThatHasWaitedForTheExaminationOfOthersIsGivenUpInTime() {
    findings.addAll(List.of(Finding.ASK_AGAIN, Finding.ASK_AGAIN, Finding.UNREAD));
    assertTrue(comesWithin(DUE_NANOS, () -> watchdog.findsItStopped(true)));
  }

  @ParameterizedTest
  @EnumSource(names = {"MAY_BE_RUNNING", "UNKNOWN"})
  void aStatementThatMayBeRunningIsNotGivenUp(Finding finding) {
    for (int i = 0; i < 20; i++) {
      findings.add(finding);
    }
    assertFalse(
        comesWithin(
            60 * SECONDS, () -> watchdog.findsItStopped(true) || watchdog.findsServerMute()));
  }

  @Test
  void aMuteServerIsFoundInTimeForItsRowsToBeFreed() {
    isServerHeard = false;
    assertTrue(comesWithin(7 * SECONDS, watchdog::findsServerMute));
  }

  private boolean comesWithin(long limitNanos, BooleanSupplier verdict) {
    for (long nanos = 0; nanos < limitNanos; nanos += TICK_NANOS) {
      if (watchdog.tick() && verdict.getAsBoolean()) {
        return true;
      }
      world.runFor(TICK_NANOS);
    }
    return false;
  }
}
