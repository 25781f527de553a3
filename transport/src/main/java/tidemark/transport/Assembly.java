package tidemark.transport;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** The shards of one parcel that have arrived so far. */
final class Assembly {
  private final int parcelBytes;
  private final byte[][] data;
  private int missing;

  Assembly(int parcelBytes) {
    this.parcelBytes = parcelBytes;
    this.missing = Shard.dataShards(parcelBytes);
    this.data = new byte[missing][];
  }

  int parcelBytes() {
    return parcelBytes;
  }

  /** The encoded parcel if this shard completes it, or else null. */
  byte @Nullable [] add(Shard shard) {
    if (shard.parcelBytes() != parcelBytes) {
      throw ByteReader.malformed();
    }
    int index = shard.index() % data.length;
    if (data[index] == null) {
      data[index] = shard.payload();
      missing--;
    }
    if (missing > 0) {
      return null;
    }
    ByteWriter whole = new ByteWriter(parcelBytes + data.length);
    for (byte[] payload : data) {
      whole.raw(payload);
    }
    return Arrays.copyOf(whole.array(), parcelBytes);
  }
}
