package tidemark.transport.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux which of this process's threads clients wait for. With a loop on every core, the
 * collector, the compiler and long queries must share those cores, and by default each keeps one
 * for 3 ms at a time. It only lowers priorities and shortens turns, which needs no privilege.
 */
public final class ThreadPriorities {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);

  /** The number of {@code sched_setattr}, for which most C libraries have no function. */
  private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final int MAX_NICE = 19;

  private static final long TURN_NANOS = 200_000;
  private static final int COMPILER_NICE = 10;
  private static final int COLLECTOR_NICE = 5;
  private static final int WORKER_NICE = 5;

  /** Offsets in {@code struct sched_attr}. */
  private static final int SIZE = 48;

  private static final int POLICY = 4;
  private static final int NICE = 16;
  private static final int RUNTIME = 24;

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private static final @Nullable Long SET =
      System.getProperty("os.name").equals("Linux")
          ? SET_ATTRIBUTES.get(System.getProperty("os.arch"))
          : null;

  private ThreadPriorities() {}

  /** For every thread so far. Later ones take after the thread that starts them. */
  public static void favourClients() {
    if (SET == null) {
      return;
    }
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          String name = Files.readString(thread.resolve("comm"));
          lower(Long.parseLong(thread.getFileName().toString()), niceFor(name));
        } catch (NoSuchFileException _) {
          // It has ended.
        }
      }
    } catch (IOException e) {
      LOG.debug("cannot list this process's threads", e);
    }
  }

  /** For the calling thread, whose work is long. */
  static void giveWay() {
    lower(0, WORKER_NICE);
  }

  private static int niceFor(String threadName) {
    if (threadName.startsWith("C2 Compiler")) {
      return COMPILER_NICE;
    }
    return threadName.startsWith("ZWorker") ? COLLECTOR_NICE : 0;
  }

  /** A thread with a shorter turn takes the core as soon as it wakes, from Linux 6.12. */
  private static void lower(long threadId, int nice) {
    if (SET == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SIZE, Long.BYTES);
      // sched_getattr has the next number. An operator's own choice of policy stands.
      if (call(SET + 1, threadId, attributes, SIZE) != 0
          || attributes.get(JAVA_INT, POLICY) != SCHED_OTHER) {
        return;
      }
      attributes.set(JAVA_INT, POLICY, nice > 0 ? SCHED_BATCH : SCHED_OTHER);
      attributes.set(JAVA_INT, NICE, Math.min(MAX_NICE, attributes.get(JAVA_INT, NICE) + nice));
      attributes.set(JAVA_LONG, RUNTIME, nice > 0 ? 2 * TURN_NANOS : TURN_NANOS);
      if (call(SET, threadId, attributes, 0) != 0) {
        LOG.debug("cannot set the priority of thread {}", threadId);
      }
    }
  }

  private static long call(long number, long threadId, MemorySegment attributes, long size) {
    try {
      return (long) SYSCALL.invokeExact(number, threadId, attributes, size, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make system call " + number, e);
    }
  }
}
