package tidemark.transport.quic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * One datagram's piece of an encoded {@link Parcel}. The parcel is cut into equal data shards, the
 * last padded with zeros. Shards with higher indexes are spares, made by {@link ReedSolomon}.
 */
public record Shard(long parcelId, int parcelBytes, int index, byte[] payload) {
  /** With this header and QUIC's, it fits one packet. */
  static final int MAX_PAYLOAD_BYTES = 1130;

  static final int MAX_DATA_SHARDS = 200;
  static final int MAX_PARCEL_BYTES = MAX_DATA_SHARDS * MAX_PAYLOAD_BYTES;

  /** The datagram that only asks for an acknowledgement. It is shorter than any shard. */
  static final byte[] PING = {0};

  static int dataShards(int parcelBytes) {
    return Math.ceilDiv(parcelBytes, MAX_PAYLOAD_BYTES);
  }

  static int payloadBytes(int parcelBytes) {
    return Math.ceilDiv(parcelBytes, dataShards(parcelBytes));
  }

  /** The data shards, then the spares. */
  public static List<Shard> cut(long parcelId, byte[] parcel, int spares) {
    int count = dataShards(parcel.length);
    int size = payloadBytes(parcel.length);
    List<Shard> shards = new ArrayList<>(count + spares);
    byte[][] data = new byte[count][];
    Arrays.setAll(data, i -> Arrays.copyOfRange(parcel, i * size, (i + 1) * size));
    for (int i = 0; i < count + spares; i++) {
      byte[] payload = i < count ? data[i] : ReedSolomon.spare(data, i);
      shards.add(new Shard(parcelId, parcel.length, i, payload));
    }
    return shards;
  }

  public byte[] encode() {
    return new ByteWriter(payload.length + 32)
        .varLong(parcelId)
        .varLong(parcelBytes)
        .int8(index)
        .raw(payload)
        .toBytes();
  }

  static Shard decode(byte[] datagram) {
    ByteReader in = new ByteReader(datagram);
    long parcelId = in.varLong();
    int parcelBytes = in.varInt();
    int index = in.int8();
    if (parcelBytes == 0
        || parcelBytes > MAX_PARCEL_BYTES
        || in.remaining() != payloadBytes(parcelBytes)) {
      throw ByteReader.malformed();
    }
    return new Shard(parcelId, parcelBytes, index, in.raw(in.remaining()));
  }
}
