package tidemark.cli;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.slf4j.LoggerFactory;

/** Catches SIGHUP, for which Java has no supported way. */
final class Hangups {
  private static final int SIGHUP = 1;

  private Hangups() {}

  /** From now on each one runs the action, on a thread of its own, and stops nothing. */
  static void handle(Runnable action) {
    try {
      stopIgnoring();
      // The compiler's warning about these classes cannot be suppressed.
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      MethodHandle run =
          MethodHandles.publicLookup()
              .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
              .bindTo(action);
      signal
          .getMethod("handle", signal, handler)
          .invoke(
              null,
              signal.getConstructor(String.class).newInstance("HUP"),
              MethodHandleProxies.asInterfaceInstance(
                  handler, MethodHandles.dropArguments(run, 0, signal)));
    } catch (Throwable e) {
      LoggerFactory.getLogger(Hangups.class).warn("SIGHUP will not reload the settings", e);
    }
  }

  /**
   * The launcher ignores the signal, and the JVM installs no handler for such a one. By default it
   * would kill the node, so a harmless function takes it in between.
   */
  @SuppressWarnings("restricted")
  private static void stopIgnoring() throws Throwable {
    Linker linker = Linker.nativeLinker();
    linker
        .downcallHandle(
            linker.defaultLookup().findOrThrow("signal"),
            FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT, ValueLayout.ADDRESS))
        .invoke(SIGHUP, linker.defaultLookup().findOrThrow("getpid"));
  }
}
