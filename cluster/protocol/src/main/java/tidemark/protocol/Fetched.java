package tidemark.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.net.Network;
import tidemark.origin.Slice;

/**
 * Slices, with the history that they come from. They cross between machines compressed, unless a
 * read waits for them.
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

  public byte[] compress() {
    ByteWriter plain = new ByteWriter();
    writeTo(plain);
    byte[] packed = Zstd.compress(plain.toBytes(), COMPRESSION_LEVEL);
    return new ByteWriter(packed.length + 20).varLong(plain.size()).bytes(packed).toBytes();
  }

  public static Fetched decompress(ByteReader in) {
    int size = in.varInt();
    if (size > Network.MAX_MESSAGE_BYTES) {
      throw ByteReader.malformed();
    }
    try {
      return readFrom(new ByteReader(Zstd.decompress(in.bytes(), size)));
    } catch (ZstdException e) {
      throw ByteReader.malformed();
    }
  }
}
