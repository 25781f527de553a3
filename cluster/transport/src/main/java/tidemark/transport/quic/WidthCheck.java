package tidemark.transport.quic;

/**
 * Notices a path that has narrowed under an open connection. Small packets still pass there, so it
 * is never {@link Silence silent}. A cache now and then sends a datagram that fills a packet, and
 * home answers with another.
 */
final class WidthCheck {
  static final byte[] QUESTION = datagram(1);
  static final byte[] ANSWER = datagram(2);

  private static final int BYTES = 1_150;
  private static final int TICKS_UNTIL_ASKING = 64;

  /** It asks at each, so that neither loss nor a long queue passes for a narrow path. */
  private static final int TICKS_OF_ASKING = 48;

  private int ticks;

  /** Ends a tick, and gives whether to ask now. */
  boolean tick() {
    return ++ticks >= TICKS_UNTIL_ASKING;
  }

  void onAnswer() {
    ticks = 0;
  }

  boolean isNarrow() {
    return ticks >= TICKS_UNTIL_ASKING + TICKS_OF_ASKING;
  }

  /** No {@link Shard} begins with two zeros. */
  private static byte[] datagram(int kind) {
    byte[] bytes = new byte[BYTES];
    bytes[2] = (byte) kind;
    return bytes;
  }
}
