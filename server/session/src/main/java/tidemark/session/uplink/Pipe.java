package tidemark.session.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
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

  /** The patience of one that waits for no replica, but has used up none of its own time. */
  public static final long NO_WAIT_NANOS = Stream.NOTICE_NANOS;

  private final Uplink uplink;
  private final Executor loop;

  /** Null for a question of the node's own. */
  private final @Nullable LoginShare session;

  private final Listener listener;

  // On the session's thread.
  private long writtenBytes;
  private long consumedBytes;
  private boolean isClosed;
  private boolean isRefused;

  private volatile boolean isWaiting;

  // On the uplink's thread.
  private final List<byte[]> early = new ArrayList<>();
  private final WriteCoalescer coalescer;
  private @Nullable Stream stream;
  private volatile @Nullable UUID streamName;
  private long deadlineNanos;

  Pipe(Uplink uplink, Executor loop, @Nullable LoginShare session, Listener listener) {
    this.session = session;
    this.uplink = uplink;
    this.loop = loop;
    this.listener = listener;
    coalescer = new WriteCoalescer(uplink.scheduler, this::send);
  }

  /** What has been written and may still be held on this node. */
  public long backlogBytes() {
    return writtenBytes - consumedBytes;
  }

  /** Null until it has opened. */
  public @Nullable UUID streamName() {
    return streamName;
  }

  public boolean isFull() {
    return backlogBytes() > Stream.WINDOW_BYTES;
  }

  public void write(byte[] bytes) {
    writtenBytes += bytes.length;
    onUplink(() -> coalescer.write(bytes));
  }

  /** Begins a wait that lasts until {@link #onAnswered}, and that a silent home ends in time. */
  public void expectAnswer(long patienceNanos) {
    isWaiting = true;
    if (writtenBytes > 0) {
      onUplink(() -> setDue(patienceNanos));
    }
  }

  public void onAnswered() {
    isWaiting = false;
  }

  private void setDue(long leftNanos) {
    if (stream != null) {
      stream.expectAnswerAt(uplink.scheduler.nowNanos() + leftNanos);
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
    onUplink(
        () -> {
          if (stream != null) {
            coalescer.flush();
            stream.interrupt();
          } else {
            giveUp();
          }
        });
  }

  /** See {@link Stream#consumed}. */
  public void consumed(long totalBytes) {
    onUplink(() -> Objects.requireNonNull(stream).consumed(totalBytes));
  }

  /** See {@link Stream#noteHangUp}. */
  public void noteHangUp() {
    onUplink(
        () -> {
          if (stream != null) {
            stream.noteHangUp();
          }
        });
  }

  public void close() {
    isClosed = true;
    onUplink(
        () -> {
          uplink.unopened.remove(this);
          if (stream != null) {
            stream.close();
          }
        });
  }

  private void onUplink(Runnable task) {
    if (!isRefused) {
      uplink.scheduler.execute(task);
    }
  }

  /** Instead of starting, and on the session's thread. */
  void refuse(SqlException reason) {
    isRefused = true;
    tellRefusal(reason);
  }

  private void tellRefusal(SqlException reason) {
    tell(() -> listener.onBytes(Note.Refused.of(reason).message().bytes()));
  }

  void start(long patienceNanos) {
    deadlineNanos = uplink.scheduler.nowNanos() + patienceNanos;
    uplink.unopened.add(this);
    uplink.tunnel.setWanted(true);
    tryToOpen();
  }

  /** On the uplink's thread. */
  boolean isStranded() {
    return stream != null && uplink.tunnel.isStranded(stream);
  }

  void tryToOpen() {
    boolean mayOpen = session == null || session.mayBorrow();
    boolean isLate = uplink.scheduler.nowNanos() >= deadlineNanos - Stream.NOTICE_NANOS;
    int route = session == null ? SiteEnd.LEADERS_ROUTE : session.route();
    Stream opened = mayOpen ? uplink.tunnel.open(route, new HandingOver()) : null;
    if (opened != null) {
      uplink.unopened.remove(this);
      stream = opened;
      streamName = opened.name();
      // The first segment's permit must not outlast that.
      setDue(deadlineNanos - uplink.scheduler.nowNanos());
      early.forEach(opened::write);
      early.clear();
    } else if (session != null
        && (session.whyEnded() != null || (isLate && !mayOpen && uplink.tunnel.isReachable()))) {
      uplink.unopened.remove(this);
      tellRefusal(
          new SqlException(
              SqlState.OVERLOADED,
              "the statement was not run: PostgreSQL has not confirmed this session's login"));
    } else if (isLate) {
      giveUp();
    }
  }

  private void giveUp() {
    if (uplink.unopened.remove(this)) {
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
      coalescer.onAnswer();
      tell(() -> listener.onBytes(bytes));
    }

    @Override
    public void onConsumed(long totalBytes) {

      tell(
          () -> {
            consumedBytes = totalBytes;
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
