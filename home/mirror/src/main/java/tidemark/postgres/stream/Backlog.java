package tidemark.postgres.stream;

import java.util.Set;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.Snapshot;

/**
 * Tells how long the stream would take to reach where the server is now. The server can write rows
 * several times as fast as it sends them, and unpublishing a table spares only the rows written
 * after it. So the lag that has been seen comes too late to act on.
 */
final class Backlog {
  /** A table that gains this many rows in a window is being changed in bulk. */
  static final int BUSY_ROWS = 2_000;

  private static final int PRESSED_WINDOWS = 3;
  private static final long WINDOW_NANOS = 150 * Scheduler.MILLIS;

  private record Server(long position, Snapshot snapshot) {}

  private volatile Server server = new Server(0, new Snapshot(0, Set.of()));
  private long readPosition;
  private long windowPosition;
  private long windowNanos;
  private double nanosPerByte;
  private double windowNanosPerByte;
  private long windowServerPosition;
  private double serverBytesPerNano;
  private int pressedWindows;
  // The server is heard from unevenly, so these take in a few windows.
  private long recentlyWritten;
  private long recentlyRead;
  private long recentNanos;
  private long recentCommitNanos;
  private long commitMicros;
  private long windowCommitMicros;

  /** Any thread may call it. */
  void onServer(long position, Snapshot snapshot) {
    server = new Server(position, snapshot);
  }

  /** The stream has brought a commit that was made then, by the server's clock. */
  void onCommit(long micros) {
    commitMicros = micros;
  }

  /** Whether this ends a window, over which the stream's speed was measured anew. */
  boolean onRead(long position, long nowNanos) {
    readPosition = Math.max(readPosition, position);
    if (nowNanos - windowNanos < WINDOW_NANOS || readPosition == windowPosition) {
      return false;
    }
    // One slow window, as for a pause of this process, must not cost a table its place.
    double latest = (double) (nowNanos - windowNanos) / (readPosition - windowPosition);
    nanosPerByte = Math.min(latest, windowNanosPerByte);
    windowNanosPerByte = latest;
    long serverPosition = server.position;
    boolean isPressed =
        serverPosition - windowServerPosition > (readPosition - windowPosition) * 0.6;
    if (windowServerPosition != 0) {
      recentlyWritten = recentlyWritten * 3 / 4 + serverPosition - windowServerPosition;
      recentlyRead = recentlyRead * 3 / 4 + readPosition - windowPosition;
    }
    if (windowCommitMicros != 0) {
      recentNanos = recentNanos / 2 + nowNanos - windowNanos;
      recentCommitNanos = recentCommitNanos / 2 + (commitMicros - windowCommitMicros) * 1_000;
    }
    windowCommitMicros = commitMicros;
    pressedWindows = isPressed ? pressedWindows + 1 : 0;
    serverBytesPerNano =
        (double) (serverPosition - windowServerPosition) / (nowNanos - windowNanos);
    windowServerPosition = serverPosition;
    windowPosition = readPosition;
    windowNanos = nowNanos;
    return true;
  }

  long nanos() {
    return (long) ((server.position - readPosition) * nanosPerByte);
  }

  /** How fast it wrote WAL in the last window. */
  double serverBytesPerNano() {
    return serverBytesPerNano;
  }

  /** Whether the server keeps writing nearly as fast as the stream reads, or faster. */
  boolean isPressed() {
    return pressedWindows >= PRESSED_WINDOWS;
  }

  /** As of the last window, given the backlog that sites can well bear. */
  Surges.Pace pace(long bearableNanos) {
    if (nanos() < bearableNanos / 6) {
      return Surges.Pace.KEEPING_UP;
    }
    if (recentlyWritten <= recentlyRead) {
      return Surges.Pace.GAINING;
    }
    return nanos() > bearableNanos ? Surges.Pace.FAR_BEHIND : Surges.Pace.LOSING;
  }

  /**
   * How many times as fast as the stream reads the server has lately written. Bytes alone would
   * mislead, since each row takes many more of them just after a checkpoint.
   */
  double overload() {
    return Math.min(
        (double) recentlyWritten / Math.max(1, recentlyRead),
        (double) recentNanos / Math.max(1, recentCommitNanos));
  }

  boolean isRunning(int xid) {
    return !server.snapshot.sees(xid);
  }
}
