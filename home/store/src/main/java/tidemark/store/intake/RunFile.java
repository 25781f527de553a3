package tidemark.store.intake;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sorted runs, compressed, in a file that has no name, and so goes with its process. Any thread may
 * use it. Its failures are {@link UncheckedIOException}s.
 */
final class RunFile implements AutoCloseable {
  /** A merge holds one of each run. */
  private static final int BLOCK_BYTES = 32 << 10;

  private static final int ZSTD_LEVEL = -1;

  private record Block(long position, int storedBytes, int plainBytes) {}

  private final FileChannel file;
  private final AtomicLong size = new AtomicLong();

  RunFile(Path folder) {
    try {
      file =
          FileChannel.open(
              Files.createTempFile(folder, "runs", ""),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes all that is left of a merge, and gives the way to read that back, once. */
  Iterator<byte[]> write(RunMerge entries) {
    List<Block> blocks = new ArrayList<>();
    try (ZstdCompressCtx compressor =
        new ZstdCompressCtx().setLevel(ZSTD_LEVEL).setChecksum(true)) {
      while (entries.hasNext()) {
        byte[] plain = entries.next(BLOCK_BYTES);
        ByteBuffer stored = ByteBuffer.wrap(compressor.compress(plain));
        long position = size.getAndAdd(stored.limit());
        blocks.add(new Block(position, stored.limit(), plain.length));
        while (stored.hasRemaining()) {
          file.write(stored, position + stored.position());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return blocks.stream().map(this::read).iterator();
  }

  private byte[] read(Block block) {
    byte[] stored = new byte[block.storedBytes];
    try {
      for (ByteBuffer rest = ByteBuffer.wrap(stored); rest.hasRemaining(); ) {
        if (file.read(rest, block.position + rest.position()) < 0) {
          throw new EOFException("a file of sorted rows has lost its end");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Zstd.decompress(stored, block.plainBytes);
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException _) {
      // Nothing in it is wanted any more.
    }
  }
}
