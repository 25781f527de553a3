package tidemark.disk;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The other layout: sorted, compressed blocks appended to one file and found through an index in
 * memory, so that a read is one access to the disk. Changes wait in memory, and a flush rewrites
 * the blocks that they touch. It is enough to be timed: it has no deletes, snapshots or recovery,
 * and never reclaims space, all of which could only cost it more.
 */
final class BlockFileStore implements Store {
  private static final int BLOCK_BYTES = 4096;
  private static final int CHANGE_OVERHEAD_BYTES = 24;

  private record Block(long offset, int length, int plainLength) {}

  private final FileChannel file;
  private final long bufferBytes;
  private final TreeMap<byte[], Block> index = new TreeMap<>(Arrays::compareUnsigned);
  private final TreeMap<byte[], byte[]> changes = new TreeMap<>(Arrays::compareUnsigned);
  private long changedBytes;
  private long end;

  BlockFileStore(Path folder, long bufferBytes) throws IOException {
    this.bufferBytes = bufferBytes;
    file =
        FileChannel.open(
            folder.resolve("blocks"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
    index.put(new byte[0], append(new byte[0]));
  }

  @Override
  public void write(List<Edit> edits) {
    for (Edit edit : edits) {
      changes.put(edit.key(), edit.value());
      changedBytes += edit.key().length + edit.value().length + CHANGE_OVERHEAD_BYTES;
    }
    if (changedBytes > bufferBytes) {
      merge();
    }
  }

  /** Home has the log, so changes could wait in memory for as long as they fit. */
  @Override
  public void flush() {}

  private void merge() {
    while (!changes.isEmpty()) {
      byte[] low = index.floorKey(changes.firstKey());
      byte[] high = index.higherKey(low);
      TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
      for (ByteReader in = new ByteReader(load(index.get(low))); in.remaining() > 0; ) {
        rows.put(in.bytes(), in.bytes());
      }
      Map<byte[], byte[]> inBlock = high == null ? changes : changes.headMap(high);
      rows.putAll(inBlock);
      inBlock.clear();
      ByteWriter out = new ByteWriter();
      for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
        if (out.size() >= BLOCK_BYTES) {
          index.put(low, append(out.toBytes()));
          low = row.getKey();
          out.clear();
        }
        out.bytes(row.getKey()).bytes(row.getValue());
      }
      index.put(low, append(out.toBytes()));
    }
    changedBytes = 0;
  }

  private Block append(byte[] plain) {
    byte[] packed = Zstd.compress(plain, 1);
    try {
      file.write(ByteBuffer.wrap(packed), end);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    end += packed.length;
    return new Block(end - packed.length, packed.length, plain.length);
  }

  private byte[] load(Block block) {
    byte[] packed = new byte[block.length];
    try {
      file.read(ByteBuffer.wrap(packed), block.offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Zstd.decompress(packed, block.plainLength);
  }

  @Override
  public Snapshot snapshot() {
    return new Snapshot() {
      @Override
      public Cursor cursor() {
        return new BlockCursor();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void remove(byte[] low, byte[] high) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long bytes() {
    return index.values().stream().mapToLong(Block::length).sum();
  }

  @Override
  public void close() {}

  /** It sees changed rows, but not new ones that are still in memory. */
  private final class BlockCursor implements Cursor {
    private byte[] low;
    private ByteReader in;
    private byte[] key;
    private byte[] value;

    @Override
    public boolean seek(byte[] wanted) {
      low = index.floorKey(wanted);
      in = new ByteReader(load(index.get(low)));
      boolean more = next();
      while (more && Arrays.compareUnsigned(key, wanted) < 0) {
        more = next();
      }
      return more;
    }

    @Override
    public boolean next() {
      if (in.remaining() == 0) {
        low = index.higherKey(low);
        if (low == null) {
          return false;
        }
        in = new ByteReader(load(index.get(low)));
      }
      key = in.bytes();
      value = in.bytes();
      return true;
    }

    @Override
    public boolean seekBelow(byte[] wanted) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean previous() {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] key() {
      return key;
    }

    @Override
    public byte[] value() {
      return changes.getOrDefault(key, value);
    }

    @Override
    public void close() {}
  }
}
