package tidemark.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import tidemark.disk.Disk;
import tidemark.disk.blocks.DiskFile;

/** A cache's disk, which a development cluster can make full or slow. */
final class FaultyDisk implements Disk {
  private static final Duration SLOW_CALL = Duration.ofMillis(400);

  private final Disk disk;
  private volatile boolean isFull;
  private volatile boolean isSlow;

  FaultyDisk(Disk disk) {
    this.disk = disk;
  }

  void suffer(NodeFaults faults, String node) {
    isFull = faults.fullDisks().contains(node);
    isSlow = faults.slowDisks().contains(node);
  }

  @Override
  public DiskFile open() {
    return new FaultyFile(disk.open());
  }

  @Override
  public void erase() {
    disk.erase();
  }

  @Override
  public long roomBytes(long usedBytes) {
    delay();
    return disk.roomBytes(usedBytes);
  }

  private void delay() {
    if (isSlow) {
      LockSupport.parkNanos(SLOW_CALL.toNanos());
    }
  }

  private final class FaultyFile implements DiskFile {
    private final DiskFile file;

    FaultyFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public byte[] read(long position, int length) {
      delay();
      return file.read(position, length);
    }

    @Override
    public void write(long position, byte[] bytes) {
      if (isFull) {
        throw new UncheckedIOException(new IOException("No space left, by `tidemark fault`"));
      }
      delay();
      file.write(position, bytes);
    }

    @Override
    public void sync() {
      delay();
      file.sync();
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
