package tidemark.transport.loop;

import io.netty.util.concurrent.FastThreadLocal;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import tidemark.core.Scheduler;

/**
 * Elapsed time that keeps running while the machine is suspended. {@link System#nanoTime} does not,
 * so a node that woke from a suspension would take an old probe for a recent one. It can still
 * stand still while a hypervisor pauses the machine, so the wall clock is read beside it.
 */
public final class BootClock {
  private static final int CLOCK_REALTIME = 0;
  private static final int LINUX_CLOCK_BOOTTIME = 7;

  /** On macOS this one counts sleep. */
  private static final int MACOS_CLOCK_MONOTONIC_RAW = 4;

  private static final int CLOCK_ID =
      switch (System.getProperty("os.name")) {
        case "Linux" -> LINUX_CLOCK_BOOTTIME;
        case "Mac OS X" -> MACOS_CLOCK_MONOTONIC_RAW;
        default -> throw new UnsupportedOperationException("Tidemark runs on Linux and macOS only");
      };

  // A critical call skips the thread-state transition, and may write straight into a Java array.
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
              Linker.Option.critical(true));

  /** Every read asks the time, so each thread keeps the place where the answer is written. */
  private static final FastThreadLocal<Timespec> TIMESPEC =
      new FastThreadLocal<>() {
        @Override
        protected Timespec initialValue() {
          return new Timespec();
        }
      };

  private static final class Timespec {
    final long[] fields = new long[2];
    final MemorySegment segment = MemorySegment.ofArray(fields);
  }

  private BootClock() {}

  /** May be called from any thread. */
  public static long nowNanos() {
    return nanosOf(CLOCK_ID);
  }

  static long wallMicros() {
    return nanosOf(CLOCK_REALTIME) / 1000;
  }

  private static long nanosOf(int clockId) {
    Timespec timespec = TIMESPEC.get();
    int status;
    try {
      status = (int) CLOCK_GETTIME.invokeExact(clockId, timespec.segment);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (status != 0) {
      throw new IllegalStateException("this system has no clock " + clockId);
    }
    return timespec.fields[0] * Scheduler.SECONDS + timespec.fields[1];
  }
}
