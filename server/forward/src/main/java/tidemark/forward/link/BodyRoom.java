package tidemark.forward.link;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The memory that the bodies of one node's forwarded requests share. */
public final class BodyRoom {
  /** About what a header or a chunk takes as objects, however short it is. */
  public static final int PART_BYTES = 256;

  /**
   * The send buffer of a socket to a client or the application. Linux wakes a writer only once a
   * third of it is free, so with its usual 4 MB a slow reader would pass for a stalled one.
   */
  public static final int SOCKET_BYTES = 64 << 10;

  static final int LEAST_WINDOW_BYTES = 32 << 10;

  private static final long SENDING_BYTES = 32 << 20;
  private static final long RECEIVING_BYTES = 128 << 20;
  private static final int SHARES = 8;

  /** Sent, and not yet taken at the other end. */
  long sentBytes;

  /** Received, and not yet taken by a socket. */
  long receivedBytes;

  /** Those that hold much of that, with the one whose socket has been still for longest first. */
  final SequencedSet<Conduit> holders = new LinkedHashSet<>();

  /**
   * How far one body may run ahead of its reader. It is a share of what is free, so readers that
   * stall leave room for the rest (Choudhury and Hahne's dynamic thresholds).
   */
  long windowBytes() {
    return Math.max(LEAST_WINDOW_BYTES, (SENDING_BYTES - sentBytes) / SHARES);
  }

  /** Many senders together can bring this about, since each knows only its own part. */
  boolean isOverfull() {
    return receivedBytes > RECEIVING_BYTES;
  }
}
