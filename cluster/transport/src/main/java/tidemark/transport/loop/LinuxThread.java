package tidemark.transport.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/**
 * How the kernel schedules one of this process's threads. A change that it refuses, as when the
 * thread has ended, is left unmade.
 */
record LinuxThread(long id) {
  static final LinuxThread CALLER = new LinuxThread(0);

  /** The launcher's, which does nothing but wait. It keeps what the operator gave the process. */
  static final LinuxThread FIRST = new LinuxThread(ProcessHandle.current().pid());

  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final int MAX_NICE = 19;

  /** The size of {@code struct sched_attr}, and offsets in it. */
  private static final int SIZE = 48;

  private static final int POLICY = 4;
  private static final int NICE = 16;
  private static final int RUNTIME = 24;

  private static final int CPU_WORDS = 128;

  /** Sets its turn and makes it so much nicer than the process, unless it is nicer already. */
  void lowerBy(int nice, long turnNanos) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment process = FIRST.attributes(arena);
      MemorySegment own = attributes(arena);
      // An operator's own choice of policy stands.
      if (process.get(JAVA_INT, POLICY) != SCHED_OTHER) {
        return;
      }
      int wanted = Math.min(MAX_NICE, process.get(JAVA_INT, NICE) + nice);
      if (wanted >= own.get(JAVA_INT, NICE)) {
        own.set(JAVA_INT, POLICY, nice > 0 ? SCHED_BATCH : SCHED_OTHER);
        own.set(JAVA_INT, NICE, wanted);
        own.set(JAVA_LONG, RUNTIME, turnNanos);
        long _ = SystemCall.SCHED_SETATTR.make(id, own.address());
      }
    }
  }

  private MemorySegment attributes(Arena arena) {
    MemorySegment attributes = arena.allocate(SIZE, Long.BYTES);
    long _ = SystemCall.SCHED_GETATTR.make(id, attributes.address(), SIZE);
    return attributes;
  }

  /** The cores that it may run on. Empty if the kernel does not say. */
  BitSet cores() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, CPU_WORDS);
      long _ = SystemCall.SCHED_GETAFFINITY.make(id, mask.byteSize(), mask.address());
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  void keepTo(BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), CPU_WORDS));
      long _ = SystemCall.SCHED_SETAFFINITY.make(id, mask.byteSize(), mask.address());
    }
  }
}
