package tidemark.transport.loop;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A timer on an event loop that is set for at most one time. */
public final class Alarm {
  private final EventLoop loop;
  private final Runnable task;
  private @Nullable Future<?> pending;
  private long dueNanos;

  public Alarm(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** Replaces any earlier setting. The time is a reading of {@link System#nanoTime}. */
  public void setFor(long atNanos) {
    if (pending == null || dueNanos != atNanos) {
      clear();
      dueNanos = atNanos;
      pending = loop.schedule(this::ring, atNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  public void clear() {
    if (pending != null) {
      pending.cancel(false);
      pending = null;
    }
  }

  private void ring() {
    pending = null;
    task.run();
  }
}
