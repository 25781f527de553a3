package tidemark.transport.wire;

import io.netty.buffer.ByteBuf;
import tidemark.core.ByteReader;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;

/**
 * A message with its tag, which names its service and lane or one of the transport's own uses. On a
 * stream it is framed as a four-byte length, the tag and the body.
 */
public record Envelope(int tag, byte[] body) {
  public static final int HEADER_BYTES = Integer.BYTES + 1;
  public static final int HELLO = 0xFF;
  public static final int PARCEL = 0xFE;

  /** Comes before the hello of a connection that is for one service's own thread. */
  public static final int SIDE = 0xFD;

  /** Comes before the hello of a far cache's connection that is for large messages. */
  public static final int FOR_BULK = 0xFC;

  /** Tells which process of a node is at one end of a connection within a site. */
  public static final int RUN = 0xFB;

  /** Tells which other process has the receiver's name. Nothing follows it. */
  public static final int NAME_TAKEN = 0xFA;

  /** Comes before the hello of a connection that only asks who is at an address. */
  public static final int SEEKING = 0xF9;

  private static final Service[] SERVICES = Service.values();
  private static final Lane[] LANES = Lane.values();

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  public static Envelope of(Service service, Lane lane, byte[] body) {
    return new Envelope(service.ordinal() * LANES.length + lane.ordinal(), body);
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  public static Envelope side(Service service) {
    return new Envelope(SIDE, new byte[] {(byte) service.ordinal()});
  }

  /** The service that a {@link #side} names. */
  public Service sideService() {
    return new ByteReader(body).oneOf(SERVICES);
  }

  /** Whether this is for a receiver, so that it has a service and a lane. */
  public boolean isMessage() {
    return tag < SERVICES.length * LANES.length;
  }

  public Service service() {
    return SERVICES[tag / LANES.length];
  }

  public Lane lane() {
    return LANES[tag % LANES.length];
  }

  public int framedBytes() {
    return HEADER_BYTES + body.length;
  }

  public ByteBuf writeHeader(ByteBuf out) {
    return out.writeInt(body.length).writeByte(tag);
  }

  public ByteBuf writeFrame(ByteBuf out) {
    return writeHeader(out).writeBytes(body);
  }
}
