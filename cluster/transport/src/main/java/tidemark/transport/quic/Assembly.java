package tidemark.transport.quic;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;

/** The shards of one parcel that have arrived so far. */
final class Assembly {
  private final int parcelBytes;
  private final byte[][] data;
  private final Map<Integer, byte[]> spares = new HashMap<>();
  private int dataCount;

  Assembly(int parcelBytes) {
    this.parcelBytes = parcelBytes;
    this.data = new byte[Shard.dataShards(parcelBytes)][];
  }

  int parcelBytes() {
    return parcelBytes;
  }

  /** The encoded parcel if this shard completes it, or else null. */
  byte @Nullable [] add(Shard shard) {
    if (shard.parcelBytes() != parcelBytes) {
      throw ByteReader.malformed();
    }
    if (shard.index() >= data.length) {
      spares.put(shard.index(), shard.payload());
    } else if (data[shard.index()] == null) {
      data[shard.index()] = shard.payload();
      dataCount++;
    }
    if (dataCount + spares.size() < data.length) {
      return null;
    }
    if (!spares.isEmpty()) {
      ReedSolomon.recover(data, spares);
    }
    byte[] whole = new byte[parcelBytes];
    int size = shard.payload().length;
    for (int i = 0; i < data.length; i++) {
      System.arraycopy(data[i], 0, whole, i * size, Math.min(size, parcelBytes - i * size));
    }
    return whole;
  }
}
