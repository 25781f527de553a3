package tidemark.frontend.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.tunnel.SiteEnd;
import tidemark.passthrough.tunnel.Stream;
import tidemark.passthrough.wire.Note;

/** A {@link Stream} for a session on another thread. */
public final class Pipe {
  /** Nothing is told once the pipe has been closed. */
  public interface Listener {
    void onBytes(byte[] bytes);

    /** Home has consumed more. */
    default void onRoom() {}

    /**
     * The pipe has failed.
     *
     * @param wasOpen false if nothing that was written has left this node
     */
    void onEnd(boolean wasOpen);
  }

  /**
   * The pool stops waiting for a connection this long before the deadline. Should home die in the
   * last moment of that wait, its silence then shows in time. A pipe that opens later still gets as
   * long.
   */
  private static final long MARGIN_NANOS = 500 * Scheduler.MILLIS;

  /** With less time left than this, a statement cannot wait its full turn in the pool. */
  private static final long LATE_NANOS = 3 * Scheduler.SECONDS;

  private final Gateway gateway;
  private final Executor loop;
  private final Listener listener;

  // On the session's thread.
  private long writtenBytes;
  private long consumedBytes;
  private boolean isClosed;
  private boolean isRefused;

  private volatile boolean isWaiting;

  // On the gateway's thread.
  private final List<byte[]> early = new ArrayList<>();
  private final Trickle trickle;
  private @Nullable Stream stream;
  private long deadlineNanos;

  /** Those at the stream's start that the session did not write. */
  private int ownBytes;

  Pipe(Gateway gateway, Executor loop, Listener listener) {
    this.gateway = gateway;
    this.loop = loop;
    this.listener = listener;
    trickle = new Trickle(gateway.scheduler, this::send);
  }

  /** What has been written and may still be held on this node. */
  public long backlogBytes() {
    return writtenBytes - consumedBytes;
  }

  public boolean isFull() {
    return backlogBytes() > Stream.WINDOW_BYTES;
  }

  public void write(byte[] bytes) {
    writtenBytes += bytes.length;
    onGateway(() -> trickle.write(bytes));
  }

  /** Begins a wait that lasts until {@link #onAnswered}, and that a silent home ends in time. */
  public void expectAnswer(long patienceNanos) {
    isWaiting = true;
    if (writtenBytes > 0) {
      onGateway(() -> setDue(patienceNanos));
    }
  }

  public void onAnswered() {
    isWaiting = false;
  }

  private void setDue(long leftNanos) {
    if (stream != null) {
      stream.expectAnswerAt(
          gateway.scheduler.nowNanos() + Math.max(leftNanos + MARGIN_NANOS, SiteEnd.DOUBT_NANOS));
    }
  }

  private void send(byte[] bytes) {
    if (stream != null) {
      stream.write(bytes);
    } else {
      early.add(bytes);
    }
  }

  /** Cancels what is running. A pipe that has yet to open gives up instead. */
  public void interrupt() {
    onGateway(
        () -> {
          if (stream != null) {
            trickle.flush();
            stream.interrupt();
          } else {
            giveUp();
          }
        });
  }

  /** See {@link Stream#consumed}. */
  public void consumed(long totalBytes) {
    onGateway(() -> Objects.requireNonNull(stream).consumed(totalBytes));
  }

  public void close() {
    isClosed = true;
    onGateway(
        () -> {
          gateway.unopened.remove(this);
          if (stream != null) {
            stream.close();
          }
        });
  }

  private void onGateway(Runnable task) {
    if (!isRefused) {
      gateway.scheduler.execute(task);
    }
  }

  /** Instead of starting, and on the session's thread. */
  void refuse(SqlException reason) {
    isRefused = true;
    tell(() -> listener.onBytes(Note.Refused.of(reason).message().bytes()));
  }

  void start(long patienceNanos) {
    deadlineNanos = gateway.scheduler.nowNanos() + patienceNanos;
    gateway.unopened.add(this);
    gateway.tunnel.setWanted(true);
    tryToOpen();
  }

  void tryToOpen() {
    Stream opened = gateway.tunnel.open(new HandingOver());
    if (opened != null) {
      gateway.unopened.remove(this);
      stream = opened;
      long leftNanos = deadlineNanos - MARGIN_NANOS - gateway.scheduler.nowNanos();
      if (leftNanos < LATE_NANOS) {
        byte[] late = new Note.Late(Math.max(leftNanos, MARGIN_NANOS)).message().bytes();
        ownBytes = late.length;
        opened.write(late);
      }
      early.forEach(opened::write);
      early.clear();
      setDue(leftNanos + MARGIN_NANOS);
    } else if (gateway.scheduler.nowNanos() >= deadlineNanos) {
      giveUp();
    }
  }

  private void giveUp() {
    if (gateway.unopened.remove(this)) {
      tell(() -> listener.onEnd(false));
    }
  }

  private void tell(Runnable news) {
    loop.execute(
        () -> {
          if (!isClosed) {
            news.run();
          }
        });
  }

  private final class HandingOver implements Stream.Listener {
    @Override
    public void onBytes(byte[] bytes) {
      trickle.onAnswer();
      tell(() -> listener.onBytes(bytes));
    }

    @Override
    public void onConsumed(long totalBytes) {
      long sessionBytes = Math.max(0, totalBytes - ownBytes);
      tell(
          () -> {
            consumedBytes = sessionBytes;
            listener.onRoom();
          });
    }

    @Override
    public boolean isWaiting() {
      return isWaiting;
    }

    @Override
    public void onEnd() {
      tell(() -> listener.onEnd(true));
    }
  }
}
