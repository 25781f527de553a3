package tidemark.disk.file;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import tidemark.disk.blocks.DiskFile;

/** A real file. No thread that uses it may be interrupted, since that would close it. */
final class ChannelFile implements DiskFile {
  /** Java keeps a buffer outside the heap for each thread, as large as its largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 64 << 10;

  private final Path path;
  private final FileChannel channel;

  ChannelFile(Path path) throws IOException {
    this.path = path;
    this.channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  @Override
  public byte[] read(long position, int length) {
    byte[] bytes = new byte[length];
    try {
      for (int done = 0; done < length; ) {
        int count = channel.read(part(bytes, done), position + done);
        if (count < 0) {
          throw new EOFException("it ends before byte " + (position + length));
        }
        done += count;
      }
    } catch (IOException e) {
      throw failure(e);
    }
    return bytes;
  }

  @Override
  public void write(long position, byte[] bytes) {
    try {
      for (int done = 0; done < bytes.length; ) {
        done += channel.write(part(bytes, done), position + done);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static ByteBuffer part(byte[] bytes, int from) {
    return ByteBuffer.wrap(bytes, from, Math.min(bytes.length - from, MAX_TRANSFER_BYTES));
  }

  @Override
  public void sync() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public long size() {
    try {
      return channel.size();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void truncate(long size) {
    try {
      channel.truncate(size);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException _) {
      // Whatever counts has been synced.
    }
  }

  private UncheckedIOException failure(IOException cause) {
    return new UncheckedIOException(path + ": " + cause, cause);
  }
}
