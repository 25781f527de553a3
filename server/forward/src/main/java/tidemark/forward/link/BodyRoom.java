package tidemark.forward.link;

/** The memory that the bodies of one node's forwarded requests share. */
public final class BodyRoom {
  /** About what a header or a chunk takes as objects, however short it is. */
  public static final int PART_BYTES = 256;

  static final int LEAST_WINDOW_BYTES = 32 << 10;

  private static final long SENDING_BYTES = 32 << 20;
  private static final long RECEIVING_BYTES = 128 << 20;
  private static final int SHARES = 8;

  /** Sent, and not yet taken at the other end. */
  long sentBytes;

  /** Received, and not yet taken by a socket. */
  long receivedBytes;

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
