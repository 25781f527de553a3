package tidemark.forward.link;

import static tidemark.core.Scheduler.SECONDS;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.passthrough.tunnel.Stream;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;

/**
 * One end of one request's stream. It keeps what is sent from running far ahead of the socket at
 * the other end. The stream's own window would not do, since that is the same however many there
 * are.
 */
public final class Conduit implements Stream.Listener {
  private static final int MAX_PIECE_BYTES = 1 << 20;
  private static final int REPORT_BYTES = BodyRoom.LEAST_WINDOW_BYTES / 2;

  /** For how long a reader may take nothing. */
  public static final long STALL_NANOS = 60 * SECONDS;

  /** The request's handler at this end. */
  public interface Owner {
    /** It must tell {@link #onTaken} when the piece's bytes have left. */
    void onPiece(Piece piece);

    /** {@link #hasRoom} may have changed. */
    void onRoom();

    /** The node has no room for more of a body that its socket is not taking. */
    void onClogged();

    /** {@link #mayStart} is true again. */
    default void onPermitted() {}

    void onStreamEnd();
  }

  private enum Stage {
    OPEN,
    ONLY_SENDING,
    RELEASED
  }

  private final Scheduler scheduler;
  private final BodyRoom room;
  private final UnpacedAllowance allowance;
  private final String farSite;
  private final Owner owner;
  private final Splitter input = new Splitter("", MAX_PIECE_BYTES);
  private @Nullable ByteWriter unsent;
  private @Nullable Stream stream;
  private long sentBytes;
  private long receivedBytes;
  private long unreportedBytes;
  private long activeNanos;
  private long takenNanos;
  private boolean hasSent;
  private Stage stage = Stage.OPEN;

  public Conduit(
      Scheduler scheduler, BodyRoom room, UnpacedAllowance allowance, String farSite, Owner owner) {
    this.scheduler = scheduler;
    this.room = room;
    this.allowance = allowance;
    this.farSite = farSite;
    this.owner = owner;
    activeNanos = scheduler.nowNanos();
  }

  /** What is sent before this waits. */
  public void attach(Stream opened) {
    stream = opened;
    scheduler.execute(this::flush);
  }

  /** The pieces of one turn of the thread leave together. */
  public void send(Piece piece) {
    if (unsent == null) {
      unsent = new ByteWriter();
      scheduler.execute(this::flush);
    }
    unsent.raw(piece.encode().bytes());
    activeNanos = scheduler.nowNanos();
    account(piece.weight(), 0);
  }

  private void flush() {
    if (stream != null && unsent != null) {
      if (!allowance.tryTake(farSite, unsent.size())) {
        stream.pace();
      }
      stream.write(unsent.toBytes());
      unsent = null;
      hasSent = true;
    }
  }

  /** See {@link Stream#mayStart}. */
  public boolean mayStart() {
    return Objects.requireNonNull(stream).mayStart();
  }

  @Override
  public void onPermitted() {
    owner.onPermitted();
  }

  /** Whether anything has left this node. */
  public boolean hasSent() {
    return hasSent;
  }

  /** Whether to read more of the body that this end sends. */
  public boolean hasRoom() {
    return sentBytes < room.windowBytes();
  }

  public void onTaken(int bytes) {
    room.holders.remove(this);
    account(0, -bytes);
    takenNanos = scheduler.nowNanos();
    unreportedBytes += bytes;
    if (unreportedBytes >= REPORT_BYTES) {
      report();
    }
  }

  /** Call it every second, or a quiet stream's last bytes would keep their room at the sender. */
  public void reportRest() {
    if (unreportedBytes > 0 && stage == Stage.OPEN) {
      report();
    }
  }

  private void report() {
    send(new Piece.Taken(unreportedBytes));
    unreportedBytes = 0;
  }

  /** For how long nothing has passed either way. */
  public long silentNanos() {
    return scheduler.nowNanos() - activeNanos;
  }

  /** Whether this end's socket has taken none of what waits for it for so long. */
  public boolean isCloggedFor(long nanos) {
    return receivedBytes > 0 && scheduler.nowNanos() - takenNanos > nanos;
  }

  /** Drops whatever else comes. What it has sent still takes room. */
  public void stopReceiving() {
    account(0, -receivedBytes);
    stage = Stage.ONLY_SENDING;
  }

  /** Gives all of its room back. */
  public void release() {
    account(-sentBytes, -receivedBytes);
    stage = Stage.RELEASED;
  }

  private void account(long sent, long received) {
    if (stage != Stage.RELEASED) {
      sentBytes += sent;
      room.sentBytes += sent;
    }
    if (stage == Stage.OPEN) {
      receivedBytes += received;
      room.receivedBytes += received;
      if (receivedBytes > REPORT_BYTES) {
        room.holders.add(this);
      } else {
        room.holders.remove(this);
      }
    }
  }

  @Override
  public void onBytes(byte[] bytes) {
    activeNanos = scheduler.nowNanos();
    input.add(bytes);
    for (FramedMessage message; (message = input.next()) != null; ) {
      if (stage == Stage.OPEN) {
        receive(Piece.decode(message));
      }
    }
    Objects.requireNonNull(stream).consumed(input.consumedBytes());
  }

  private void receive(Piece piece) {
    if (piece instanceof Piece.Taken taken) {
      account(-taken.count(), 0);
      owner.onRoom();
    } else {
      takenNanos = receivedBytes == 0 ? activeNanos : takenNanos;
      account(0, piece.weight());
      owner.onPiece(piece);
      while (room.isOverfull() && !room.holders.isEmpty()) {
        room.holders.removeFirst().owner.onClogged();
      }
    }
  }

  @Override
  public void onConsumed(long totalBytes) {}

  @Override
  public void onEnd() {
    owner.onStreamEnd();
  }
}
