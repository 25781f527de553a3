package tidemark.transport.quic;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.transport.wire.Envelope;

/**
 * Messages that cross together, under a number by which repeats are recognised. A parcel travels
 * whole on a stream, as {@link Shard}s in datagrams, or both ways at once.
 */
public record Parcel(long id, List<Envelope> messages) {
  public byte[] encode() {
    int bytes = 16;
    for (Envelope message : messages) {
      bytes += message.framedBytes();
    }
    return new ByteWriter(bytes)
        .varLong(id)
        .list(messages, (message, out) -> out.int8(message.tag()).bytes(message.body()))
        .toBytes();
  }

  static Parcel decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Parcel(in.varLong(), in.list(item -> new Envelope(item.int8(), item.bytes())));
  }
}
