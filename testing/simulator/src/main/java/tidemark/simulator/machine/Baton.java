package tidemark.simulator.machine;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets code that blocks run in a world of one thread. Each strand has a stack of its own, but runs
 * only inside an event, which waits until the strand blocks again. So the seed decides the order.
 */
public final class Baton {
  private static final int STUCK_SECONDS = 60;

  /** Unwinds a strand at the end of a run. No handler in the product catches it. */
  private static final class Ended extends Error {
    private static final long serialVersionUID = 1;

    Ended() {
      super(null, null, false, false);
    }
  }

  final class Strand {
    private final Thread thread;
    private final Semaphore turn = new Semaphore(0);

    /** Ends its present wait, if that can be interrupted. */
    @Nullable Runnable wake;

    boolean isInterrupted;

    private Strand(Runnable task) {
      thread =
          Thread.startVirtualThread(
              () -> {
                try {
                  awaitTurn();
                  task.run();
                } catch (RuntimeException | Error e) {
                  failure = e instanceof Ended ? null : e;
                } finally {
                  unfinished.remove(this);
                  back.release();
                }
              });
    }

    /** In an event. Throws whatever ends the strand. */
    void resume() {
      current = this;
      turn.release();
      awaitReturn();
      current = null;
      if (failure != null && !isEnded) {
        throw unchecked(failure);
      }
    }

    private void awaitReturn() {
      try {
        if (!back.tryAcquire(STUCK_SECONDS, TimeUnit.SECONDS)) {
          unfinished.remove(this);
          AssertionError stuck = new AssertionError("a thread waits, but not through its Machine");
          stuck.setStackTrace(thread.getStackTrace());
          throw stuck;
        }
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }

    /** On the strand. Returns when an event has resumed it. */
    void suspend() {
      if (isEnded) {
        throw new Ended();
      }
      back.release();
      awaitTurn();
    }

    private void awaitTurn() {
      turn.acquireUninterruptibly();
      if (isEnded) {
        throw new Ended();
      }
    }
  }

  private final Semaphore back = new Semaphore(0);
  private final Set<Strand> unfinished = new LinkedHashSet<>();
  private @Nullable Strand current;
  private @Nullable Throwable failure;
  private boolean isEnded;

  private Baton() {}

  /** Runs a world on a virtual thread too, so that a change of turn need not wake a core. */
  public static <T> T run(Function<Baton, T> world) {
    Baton baton = new Baton();
    try {
      return CompletableFuture.supplyAsync(
              () -> {
                try {
                  return world.apply(baton);
                } finally {
                  baton.unwind();
                }
              },
              Thread::startVirtualThread)
          .join();
    } catch (CompletionException e) {
      throw unchecked(Objects.requireNonNull(e.getCause()));
    }
  }

  private static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return (RuntimeException) thrown;
  }

  Strand newStrand(Runnable task) {
    Strand strand = new Strand(task);
    unfinished.add(strand);
    return strand;
  }

  Strand current() {
    return Objects.requireNonNull(current, "an event loop must not block");
  }

  private void unwind() {
    isEnded = true;
    List.copyOf(unfinished).forEach(Strand::resume);
  }
}
