package tidemark.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.net.Network;
import tidemark.origin.Slice;

/**
 * Slices, with the history that they come from. They travel compressed, unless a read waits for
 * them.
 *
 * @param isLinkFull whether the sender has lately had more for the asker's site than the link
 *     carries
 */
public record Fetched(UUID history, List<Slice> slices, boolean isLinkFull) {
  private static final int COMPRESSION_LEVEL = 3;

  public void writeTo(ByteWriter out) {
    out.uuid(history).list(slices, Slice::writeTo).bool(isLinkFull);
  }

  public static Fetched readFrom(ByteReader in) {
    return new Fetched(in.uuid(), in.list(Slice::readFrom), in.bool());
  }

  /** It starts with the size of the rows. This and its reverse are work for a worker thread. */
  public byte[] compress() {
    int rowBytes = slices.stream().mapToInt(slice -> slice.entries().length).sum();
    ByteWriter plain = new ByteWriter(rowBytes + 256).uuid(history).bool(isLinkFull);
    plain.list(
        slices,
        (slice, out) -> {
          slice.range().writeTo(out);
          ByColumns.split(slice.entries(), out.varLong(slice.snapshotTs()));
        });
    byte[] packed = Zstd.compress(plain.toBytes(), COMPRESSION_LEVEL);
    ByteWriter out = new ByteWriter(packed.length + 30);
    return out.varLong(rowBytes).varLong(plain.size()).bytes(packed).toBytes();
  }

  public static Fetched decompress(byte[] compressed) {
    ByteReader in = new ByteReader(compressed);
    int[] rowBytesLeft = {in.varInt()};
    int plainBytes = in.varInt();
    if (rowBytesLeft[0] > Network.MAX_MESSAGE_BYTES || plainBytes > 2 * Network.MAX_MESSAGE_BYTES) {
      throw ByteReader.malformed();
    }
    ByteReader plain;
    try {
      plain = new ByteReader(Zstd.decompress(in.bytes(), plainBytes));
    } catch (ZstdException e) {
      throw ByteReader.malformed();
    }
    UUID history = plain.uuid();
    boolean isLinkFull = plain.bool();
    List<Slice> slices =
        plain.list(
            from -> {
              Slice slice =
                  new Slice(
                      KeyRange.readFrom(from),
                      from.varLong(),
                      ByColumns.join(from, rowBytesLeft[0]));
              rowBytesLeft[0] -= slice.entries().length;
              return slice;
            });
    return new Fetched(history, slices, isLinkFull);
  }
}
