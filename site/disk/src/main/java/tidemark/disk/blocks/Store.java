package tidemark.disk.blocks;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Crew;

/**
 * An open file of rows, for the one thread that changes it. It is saved as a whole, together with a
 * label that says what it holds. Any call may fail with {@link UncheckedIOException}.
 */
public final class Store {
  private static final int HEAD_BYTES = 64;

  /** Makes a root that has been written outlast a crash, on whichever thread comes to it first. */
  private final class Save implements Runnable {
    final byte[] head;
    final Slots.Retired left;
    volatile boolean isDone;
    @Nullable UncheckedIOException failure;

    Save(byte[] head, Slots.Retired left) {
      this.head = head;
      this.left = left;
    }

    @Override
    public synchronized void run() {
      try {
        if (!isDone) {
          file.sync();
          file.write(0, head);
          file.sync();
        }
      } catch (UncheckedIOException e) {
        failure = e;
      }
      isDone = true;
    }
  }

  private final DiskFile file;
  private final int format;
  private final Slots slots;
  private final NodeCache cache;
  private final TreeWriter rows;
  private final byte @Nullable [] foundLabel;
  private List<Node<?>> replaced = List.of();
  private @Nullable Extent root;
  private @Nullable Save save;
  private long version;

  /**
   * @param format a file that was saved with another is refused
   * @param memoryBytes for blocks and shelves. Any thread may ask it.
   */
  public Store(DiskFile file, int format, LongSupplier memoryBytes, Crew crew) {
    this.file = file;
    this.format = format;
    root = file.size() == 0 ? null : readHead();
    ByteReader in = root == null ? null : new ByteReader(Slots.read(file, root));
    slots = new Slots(file, in == null ? new BitSet() : BitSet.valueOf(in.bytes()));
    cache = new NodeCache(memoryBytes);
    rows = new TreeWriter(slots, cache, crew);
    foundLabel = in == null ? null : in.bytes();
    if (in != null && root != null) {
      slots.claim(root);
      rows.readFrom(in);
    }
  }

  /** The root's own checksum shows whether the rest of the head is whole. */
  private Extent readHead() {
    ByteReader head = new ByteReader(file.read(0, HEAD_BYTES));
    if (head.int8() != format) {
      throw Slots.damage("it was never saved, or its format is not version " + format);
    }
    Extent found = Extent.readFrom(head);
    if (found.slot() * (long) DiskFile.SLOT_BYTES + found.length() > file.size()) {
      throw Slots.damage("the file has lost its end");
    }
    return found;
  }

  /** The label of what was in the file when it was opened. Null if that was empty. */
  public byte @Nullable [] foundLabel() {
    return foundLabel;
  }

  public TreeWriter rows() {
    return rows;
  }

  /** The rows as they are now. Readers are expected to turn to them before the next call. */
  public Tree snapshot() {
    if (save != null && save.isDone) {
      endSave(save);
    }
    replaced.forEach(cache::remove);
    replaced = rows.takeReplaced();
    slots.onVersion(++version);
    return rows.toTree(version);
  }

  private void endSave(Save done) {
    save = null;
    if (done.failure != null) {
      throw done.failure;
    }
    slots.onSaved(done.left);
  }

  /**
   * Whether to save now. Space that waits for a save hastens one, and if there is much the writer
   * had better wait for the device than let the file grow.
   */
  public boolean shouldSave(boolean isDue) {
    boolean isSaving = save != null && !save.isDone;
    long shares = slots.sharesRetired(rows.unwrittenBytes());
    return isSaving ? shares > 1 : isDue || shares > 0;
  }

  /** Leaves the waiting for the device to another thread. An earlier save is finished first. */
  public void save(byte[] label, Executor waiter) {
    if (save != null) {
      save.run();
      endSave(save);
    }
    if (root != null) {
      slots.retire(root);
    }
    ByteWriter shelves = new ByteWriter();
    rows.writeTo(shelves);
    ByteWriter all = new ByteWriter().bytes(slots.encodeLive()).bytes(label);
    root = slots.write(Slots.compress(all.raw(shelves.toBytes()).toBytes()));
    ByteWriter head = new ByteWriter().int8(format);
    root.writeTo(head);
    save =
        new Save(
            Arrays.copyOf(head.toBytes(), DiskFile.SLOT_BYTES), slots.takeRetired(version + 1));
    waiter.execute(save);
  }

  public long bytes() {
    return slots.liveBytes();
  }

  public long memoryBytes() {
    return cache.bytes();
  }
}
