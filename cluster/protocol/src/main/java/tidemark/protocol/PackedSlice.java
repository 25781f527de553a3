package tidemark.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.net.Network;
import tidemark.origin.Extract;
import tidemark.origin.Slice;

/**
 * A slice with its rows compressed, which can be sent to several nodes and passed on as it is.
 * Packing and unpacking are work for a worker thread.
 *
 * @param rowBytes the size of its entries
 * @param plainBytes their size {@link ByColumns by columns}, before compression
 * @param restCuts as in {@link Extract}
 */
@SuppressWarnings("ArrayRecordComponent")
public record PackedSlice(
    KeyRange range,
    long snapshotTs,
    int rowBytes,
    int plainBytes,
    byte[] compressed,
    Extract.Content content,
    List<byte[]> restCuts) {
  private static final int COMPRESSION_LEVEL = 1;

  public static PackedSlice of(Slice slice) {
    return of(new Extract(slice, Extract.Content.ROWS, List.of()));
  }

  public static PackedSlice of(Extract extract) {
    Slice slice = extract.slice();
    int rowBytes = slice.entries().length;
    ByteWriter plain = new ByteWriter(rowBytes + 256);
    ByColumns.split(slice.entries(), plain);
    byte[] compressed = Zstd.compress(plain.toBytes(), COMPRESSION_LEVEL);
    return new PackedSlice(
        slice.range(),
        slice.snapshotTs(),
        rowBytes,
        plain.size(),
        compressed,
        extract.content(),
        extract.restCuts());
  }

  Slice unpack() {
    if (rowBytes > Network.MAX_MESSAGE_BYTES || plainBytes > 2 * Network.MAX_MESSAGE_BYTES) {
      throw ByteReader.malformed();
    }
    try {
      ByteReader plain = new ByteReader(Zstd.decompress(compressed, plainBytes));
      return new Slice(range, snapshotTs, ByColumns.join(plain, rowBytes));
    } catch (ZstdException e) {
      throw ByteReader.malformed();
    }
  }

  public void writeTo(ByteWriter out) {
    range.writeTo(out);
    out.varLong(snapshotTs).varLong(rowBytes).varLong(plainBytes).bytes(compressed);
    content.writeTo(out);
    out.list(restCuts, (cut, to) -> to.bytes(cut));
  }

  public static PackedSlice readFrom(ByteReader in) {
    return new PackedSlice(
        KeyRange.readFrom(in),
        in.varLong(),
        in.varInt(),
        in.varInt(),
        in.bytes(),
        Extract.Content.readFrom(in),
        in.list(ByteReader::bytes));
  }
}
