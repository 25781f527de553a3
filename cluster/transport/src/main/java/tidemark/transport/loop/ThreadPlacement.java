package tidemark.transport.loop;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells Linux which of this process's threads clients wait for. With a loop on every core, the
 * collector, the compiler and the disk must share those cores. Left alone, the kernel gives each of
 * them a core for 3 ms at a time, and often puts two loops on one core meanwhile.
 *
 * <p>It goes by threads' names, since the JVM and RocksDB start their own, and at any time. Nothing
 * here needs a privilege.
 */
public final class ThreadPlacement {
  /** The name of the loops that serve clients. Netty numbers them from 1. */
  public static final String CLIENT_LOOPS = "sql";

  private static final Pattern CLIENT_LOOP = Pattern.compile(CLIENT_LOOPS + "-\\d+-(\\d+)");
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final Duration PERIOD = Duration.ofMillis(500);

  private static final long START_ENDS_NANOS = System.nanoTime() + Duration.ofSeconds(20).toNanos();

  private static final int WORKER_NICE = 5;

  /**
   * The collector must not fall behind, or the loops would stall for want of memory. The compiler
   * is not lowered at all: loops that are busy with slow code would keep it from making that fast.
   */
  private static final Map<String, Integer> NICE_BY_PREFIX =
      Map.of("query", WORKER_NICE, "ZWorker", 5, "rocksdb", 10, "heap-claim", 10);

  // From Linux 6.12, a thread that wakes takes the core at once from one whose turn is longer. If
  // the turns are equal it may wait for the next tick, even beside idle cores. See
  // journal/late-early-changes.md.
  private static final long SHORT_TURN_NANOS = 100_000;
  private static final long USUAL_TURN_NANOS = 200_000;
  private static final long LONG_TURN_NANOS = 400_000;

  /** These pass messages on, and all of a role's reads may be waiting for one of those. */
  private static final Pattern COURIER = Pattern.compile("quic|uplink|pool|postgres-stream");

  private static final Pattern COMPILER = Pattern.compile("C[12] Compiler");

  private final int loops;

  /** A thread bears its parent's name at first, so it is settled once seen twice under one. */
  private record Sighting(String name, boolean isSettled) {}

  private Map<String, Sighting> known = Map.of();

  private ThreadPlacement(int loops) {
    this.loops = loops;
  }

  /** From now on, for a process that has so many loops for clients. */
  public static void favourClients(int loops) {
    if (SystemCall.AVAILABLE) {
      Thread.ofPlatform().name("placement").daemon().start(new ThreadPlacement(loops)::watch);
    }
  }

  /** For the calling thread, whose work is long. */
  static void giveWay() {
    if (!isNeededToStart(Thread.currentThread().getName())) {
      LinuxThread.CALLER.lowerBy(WORKER_NICE, LONG_TURN_NANOS);
    }
  }

  /** Until rows are unpacked, the loops have only slow work to do. */
  private static boolean isNeededToStart(String name) {
    return System.nanoTime() - START_ENDS_NANOS < 0
        && (name.startsWith("query") || name.startsWith("disk-loader"));
  }

  private void watch() {
    while (true) {
      Map<String, Sighting> seen = new HashMap<>();
      File threads = THREADS.toFile();
      for (String id : Objects.requireNonNullElse(threads.list(), new String[0])) {
        try {
          seen.put(id, visit(id));
        } catch (IOException _) {
          // It has ended.
        }
      }
      known = seen;
      LockSupport.parkNanos(PERIOD.toNanos());
    }
  }

  private Sighting visit(String id) throws IOException {
    Sighting last = known.get(id);
    if (last != null && last.isSettled) {
      return last;
    }
    String name = Files.readString(THREADS.resolve(id).resolve("comm")).strip();
    if (isNeededToStart(name)) {
      return new Sighting(name, false);
    }
    LinuxThread thread = new LinuxThread(Long.parseLong(id));
    thread.lowerBy(niceFor(name), turnNanosFor(name));
    // A thread that a loop has started would otherwise keep to that loop's core.
    thread.keepTo(coresFor(name, loops, LinuxThread.FIRST.cores()));
    return new Sighting(name, last != null && last.name.equals(name));
  }

  static int niceFor(String name) {
    return NICE_BY_PREFIX.entrySet().stream()
        .filter(entry -> name.startsWith(entry.getKey()))
        .mapToInt(Map.Entry::getValue)
        .findAny()
        .orElse(0);
  }

  static long turnNanosFor(String name) {
    if (niceFor(name) > 0 || COMPILER.matcher(name).lookingAt()) {
      return LONG_TURN_NANOS;
    }
    return COURIER.matcher(name).lookingAt() ? SHORT_TURN_NANOS : USUAL_TURN_NANOS;
  }

  /** With fewer loops than cores, others may be using the rest, so the kernel chooses. */
  static BitSet coresFor(String name, int loops, BitSet allowed) {
    Matcher loop = CLIENT_LOOP.matcher(name);
    if (!loop.matches() || loops != allowed.cardinality()) {
      return allowed;
    }
    BitSet own = new BitSet();
    allowed.stream().skip(Integer.parseInt(loop.group(1)) - 1L).limit(1).forEach(own::set);
    return own;
  }
}
