package tidemark.transport.quic;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.net.Network.Lane;
import tidemark.transport.wire.Envelope;

/** Messages of one kind that wait their turn on a connection, and how far the first has got. */
final class PacedQueue {
  /**
   * A stream ends with the message that takes it past this. On one endless stream, each repaired
   * packet would release a round trip's worth of bytes, and reading them would delay the other
   * lanes.
   */
  private static final int STREAM_BYTES = 128 << 10;

  private record Waiting(Envelope message, long sinceNanos) {}

  final Lane lane;

  /** Its part of the pace, against the others that have something to send. */
  final int weight;

  /** What it has sent, divided by its weight. The queue with the least goes next. */
  long served;

  @Nullable QuicStreamChannel stream;

  private final ArrayDeque<Waiting> messages = new ArrayDeque<>();
  private final QueuedBodies queuedBodies;
  private long bytes;
  private int sentOfFirst;
  private long streamBytes;

  /** Keeps each body in {@code queuedBodies} until its last byte has been taken. */
  PacedQueue(Lane lane, int weight, QueuedBodies queuedBodies) {
    this.lane = lane;
    this.weight = weight;
    this.queuedBodies = queuedBodies;
  }

  long bytes() {
    return bytes;
  }

  /** How long the first message has waited; 0 if there is none. */
  long ageNanos(long nowNanos) {
    return messages.isEmpty() ? 0 : nowNanos - messages.getFirst().sinceNanos();
  }

  void add(Envelope message, long nowNanos) {
    messages.add(new Waiting(message, nowNanos));
    queuedBodies.add(message.body());
    bytes += message.framedBytes();
  }

  /** Whether it has something to send, once messages that were withdrawn in time are dropped. */
  boolean isReady() {
    while (sentOfFirst == 0
        && !messages.isEmpty()
        && queuedBodies.isWithdrawn(messages.getFirst().message().body())) {
      Envelope message = messages.removeFirst().message();
      queuedBodies.remove(message.body());
      bytes -= message.framedBytes();
    }
    return !messages.isEmpty();
  }

  /** Returns how many messages were dropped. */
  int clear() {
    int dropped = messages.size();
    messages.forEach(waiting -> queuedBodies.remove(waiting.message().body()));
    messages.clear();
    bytes = 0;
    return dropped;
  }

  /**
   * Fills a slice for the present stream, and returns whether that stream ends with it. So that one
   * lost packet holds up no other, each message that somebody waits for ends its stream.
   */
  boolean fill(ByteBuf slice, int sliceBytes) {
    boolean endsStream = false;
    while (!endsStream && slice.readableBytes() < sliceBytes && !messages.isEmpty()) {
      endsStream =
          copyFirst(slice, sliceBytes)
              && (lane == Lane.AWAITED || streamBytes + slice.readableBytes() >= STREAM_BYTES);
    }
    bytes -= slice.readableBytes();
    served += slice.readableBytes() / weight;
    streamBytes += slice.readableBytes();
    if (endsStream) {
      streamBytes = 0;
      stream = null;
    }
    return endsStream;
  }

  /** Returns whether that finished the first message. */
  private boolean copyFirst(ByteBuf slice, int sliceBytes) {
    Envelope message = messages.getFirst().message();
    if (sentOfFirst == 0) {
      message.writeHeader(slice);
      sentOfFirst = Envelope.HEADER_BYTES;
    }
    int left = message.framedBytes() - sentOfFirst;
    int count = Math.clamp(sliceBytes - slice.readableBytes(), 0, left);
    slice.writeBytes(message.body(), sentOfFirst - Envelope.HEADER_BYTES, count);
    sentOfFirst += count;
    if (count < left) {
      return false;
    }
    messages.removeFirst();
    queuedBodies.remove(message.body());
    sentOfFirst = 0;
    return true;
  }
}
