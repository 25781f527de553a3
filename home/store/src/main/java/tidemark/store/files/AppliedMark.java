package tidemark.store.files;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.DurableFiles;
import tidemark.core.Scheduler;
import tidemark.store.state.Milestone;

/**
 * The last entry that this replica has applied, in a file beside its Raft log. An entry is synced
 * before it is applied and never cut afterwards, so a log that ends below the mark is damaged.
 *
 * <p>It errs low: it survives a kill exactly, and a power loss as it was when last synced.
 *
 * <p>The file also has a {@link Milestone}, since after a crash the tables are far behind the mark.
 */
public final class AppliedMark implements AutoCloseable {
  /** The index and its complement, so that a spoilt file is not believed. */
  private static final int BYTES = 2 * Long.BYTES;

  private static final int MILESTONE_BYTES = 5 * Long.BYTES;

  private static final long SYNC_PERIOD_NANOS = Scheduler.SECONDS;

  private final FileChannel file;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BYTES);
  private long index;
  private long syncedNanos = System.nanoTime();
  private volatile Milestone milestone;

  public AppliedMark(DataDirectory directory) throws IOException {
    index = read(directory).orElse(Long.MIN_VALUE);
    milestone = readMilestone(directory);
    file = FileChannel.open(path(directory), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      raise(-1);
      file.force(false);
      DurableFiles.sync(directory.group());
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  static Path path(DataDirectory directory) {
    return directory.group().resolve("applied");
  }

  /** Empty in a folder that only 0.1.0 has used. */
  public static OptionalLong read(DataDirectory directory) throws IOException {
    if (Files.notExists(path(directory))) {
      return OptionalLong.empty();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path(directory)));
    return bytes.limit() >= BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES)
        ? OptionalLong.of(bytes.getLong(0))
        : OptionalLong.empty();
  }

  private static Milestone readMilestone(DataDirectory directory) throws IOException {
    byte[] all = Files.exists(path(directory)) ? Files.readAllBytes(path(directory)) : new byte[0];
    if (all.length < BYTES + MILESTONE_BYTES) {
      return Milestone.NONE;
    }
    byte[] stored = Arrays.copyOfRange(all, BYTES, all.length);
    Milestone found = Milestone.readFrom(new ByteReader(stored));
    return Arrays.equals(stored, withChecksum(found)) ? found : Milestone.NONE;
  }

  private static byte[] withChecksum(Milestone milestone) {
    ByteWriter out = milestone.writeTo(new ByteWriter());
    CRC32C sum = new CRC32C();
    sum.update(out.toBytes());
    return out.int64(sum.getValue()).toBytes();
  }

  /** Any thread may ask. */
  public Milestone milestone() {
    return milestone;
  }

  public void pass(Milestone reached) throws IOException {
    if (reached.index() > milestone.index()) {
      file.write(ByteBuffer.wrap(withChecksum(reached)), BYTES);
      milestone = reached;
    }
  }

  public void raise(long applied) throws IOException {
    if (applied > index) {
      file.write(buffer.clear().putLong(applied).putLong(~applied).flip(), 0);
      index = applied;
    }
  }

  /** Makes it exact after a power loss too. */
  public void sync() throws IOException {
    file.force(false);
  }

  /** For one thread, which need not be the one that raises it. */
  public void syncIfDue() throws IOException {
    if (System.nanoTime() - syncedNanos > SYNC_PERIOD_NANOS) {
      syncedNanos = System.nanoTime();
      file.force(false);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
