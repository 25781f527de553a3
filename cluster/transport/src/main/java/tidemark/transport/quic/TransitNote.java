package tidemark.transport.quic;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What a cache and a {@link TransitServer} say to each other, among the QUIC packets on one socket.
 *
 * <pre>
 * cache: Knock   server: Challenge   cache: Knock, signed   server: Welcome
 * </pre>
 */
sealed interface TransitNote {
  /** No QUIC packet begins with a zero byte. */
  long MAGIC = 0x00_74_72_61_6e_73_69_74L;

  int COOKIE_BYTES = 32;

  /** Asks for a way to one home node, or keeps it open. It is larger than a challenge. */
  record Knock(String homeNode, byte[] cookie, byte[] signature) implements TransitNote {}

  /** The cookie is good only at this server, and from the address to which it is sent. */
  record Challenge(byte[] cookie) implements TransitNote {}

  record Welcome(String site) implements TransitNote {}

  /** What a cache signs. */
  static byte[] claim(String homeNode, byte[] cookie) {
    return new ByteWriter().int64(MAGIC).string(homeNode).bytes(cookie).toBytes();
  }

  default DatagramPacket to(InetSocketAddress address) {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Knock knock ->
          out.int8('k').string(knock.homeNode).bytes(knock.cookie).bytes(knock.signature);
      case Challenge challenge -> out.int8('c').bytes(challenge.cookie);
      case Welcome welcome -> out.int8('w').string(welcome.site);
    }
    return new DatagramPacket(
        Unpooled.buffer().writeLong(MAGIC).writeBytes(out.toBytes()), address);
  }

  static boolean isOne(ByteBuf packet) {
    return packet.readableBytes() > Long.BYTES && packet.getLong(packet.readerIndex()) == MAGIC;
  }

  /** Throws {@code SqlException} if it is malformed. */
  static TransitNote read(ByteBuf packet) {
    ByteReader in = new ByteReader(ByteBufUtil.getBytes(packet.skipBytes(Long.BYTES)));
    return switch (in.int8()) {
      case 'k' -> new Knock(in.string(), cookie(in), in.bytes());
      case 'c' -> new Challenge(cookie(in));
      case 'w' -> new Welcome(in.string().replaceAll("\\p{Cntrl}", "?"));
      default -> throw ByteReader.malformed();
    };
  }

  private static byte[] cookie(ByteReader in) {
    byte[] cookie = in.bytes();
    if (cookie.length != COOKIE_BYTES) {
      throw ByteReader.malformed();
    }
    return cookie;
  }
}
