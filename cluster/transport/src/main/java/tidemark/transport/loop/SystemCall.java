package tidemark.transport.loop;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/** Linux's system calls that Java has no method for. */
public enum SystemCall {
  MMAP(9, 222),
  MUNMAP(11, 215),
  MADVISE(28, 233),
  SCHED_SETAFFINITY(203, 122),
  SCHED_GETAFFINITY(204, 123),
  SCHED_SETATTR(314, 274),
  SCHED_GETATTR(315, 275);

  public static final long FAILED = -1;

  private static final String ARCHITECTURE = System.getProperty("os.arch");
  private static final boolean IS_ARM = ARCHITECTURE.equals("aarch64");

  /** Whether this is a system whose numbers for them are known. */
  public static final boolean AVAILABLE =
      System.getProperty("os.name").equals("Linux") && (IS_ARM || ARCHITECTURE.equals("amd64"));

  private static final int MOST_ARGUMENTS = 6;

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                  JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private final long onIntel;
  private final long onArm;

  SystemCall(long onIntel, long onArm) {
    this.onIntel = onIntel;
    this.onArm = onArm;
  }

  /** Gives {@link #FAILED} if the kernel refuses, or the call is not {@link #AVAILABLE}. */
  public long make(long... arguments) {
    if (!AVAILABLE) {
      return FAILED;
    }
    long number = IS_ARM ? onArm : onIntel;
    long[] all = Arrays.copyOf(arguments, MOST_ARGUMENTS);
    try {
      return (long) SYSCALL.invokeExact(number, all[0], all[1], all[2], all[3], all[4], all[5]);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make the system call " + this, e);
    }
  }
}
