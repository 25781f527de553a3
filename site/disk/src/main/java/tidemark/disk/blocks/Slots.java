package tidemark.disk.blocks;

import static tidemark.disk.blocks.DiskFile.SLOT_BYTES;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The file's space. One thread takes and gives up slots, and any may read. */
final class Slots {
  /** Slot 0 says where the root is. */
  private static final int FIRST = 1;

  /** Making a context takes longer than one block does. */
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSORS =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));

  private static final ThreadLocal<ZstdCompressCtx> LIGHT_COMPRESSORS =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(-3));

  private static final ThreadLocal<ZstdDecompressCtx> EXPANDERS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  /** Queries go on with the rows that they began on, so a slot rests for about a second. */
  private static final int RESTING_VERSIONS = 50;

  /** Unless so much is resting. The queries that it cuts short then go home. */
  private static final int MAX_SHARES_RESTING = 4;

  /** A save costs about this much, so less space is not worth one. */
  private static final int MIN_SHARE = 1024;

  /** Slots that no tree from some version on uses. */
  record Retired(BitSet slots, long count, long version) {}

  private final DiskFile file;
  private final BitSet live;

  /** Those too that the saved root or a reader may still need. */
  private final BitSet taken;

  private final ArrayDeque<Retired> resting = new ArrayDeque<>();

  /** For each number of slots, below where there is no such gap. */
  private final Map<Integer, Integer> searchFrom = new HashMap<>();

  private BitSet retired = new BitSet();
  private long liveCount;
  private long retiredCount;
  private long restingCount;

  /** A tree older than this may have had its slots used again. */
  private volatile long oldestWholeVersion;

  Slots(DiskFile file, BitSet live) {
    this.file = file;
    this.live = live;
    this.taken = (BitSet) live.clone();
    this.liveCount = live.cardinality();
  }

  static byte[] compress(byte[] plain) {
    return COMPRESSORS.get().compress(plain);
  }

  /** For what is soon written again. */
  static byte[] compressLightly(byte[] plain) {
    return LIGHT_COMPRESSORS.get().compress(plain);
  }

  static byte[] read(DiskFile file, Extent extent) {
    return expand(readStored(file, extent), extent);
  }

  /** Null if the tree of that version is too old to be read. */
  byte @Nullable [] read(Extent extent, long version) {
    try {
      byte[] stored = readStored(file, extent);
      return version < oldestWholeVersion ? null : expand(stored, extent);
    } catch (UncheckedIOException e) {
      if (version < oldestWholeVersion) {
        return null;
      }
      throw e;
    }
  }

  private static byte[] readStored(DiskFile file, Extent extent) {
    return file.read((long) extent.slot() * SLOT_BYTES, extent.length());
  }

  private static byte[] expand(byte[] stored, Extent extent) {
    if (Extent.checksumOf(stored) != extent.checksum()) {
      throw damage("slot " + extent.slot() + " is damaged");
    }
    return EXPANDERS.get().decompress(stored, Math.toIntExact(Zstd.getFrameContentSize(stored)));
  }

  static UncheckedIOException damage(String what) {
    return new UncheckedIOException(what, new IOException(what));
  }

  Extent write(byte[] compressed) {
    int count = Math.ceilDiv(compressed.length, SLOT_BYTES);
    Extent extent = new Extent(findGap(count), compressed.length, Extent.checksumOf(compressed));
    claim(extent);
    // The kernel would read a page before it changed only a part.
    file.write((long) extent.slot() * SLOT_BYTES, Arrays.copyOf(compressed, count * SLOT_BYTES));
    return extent;
  }

  void claim(Extent extent) {
    live.set(extent.slot(), extent.endSlot());
    taken.set(extent.slot(), extent.endSlot());
    liveCount += extent.endSlot() - extent.slot();
  }

  private int findGap(int count) {
    int start = taken.nextClearBit(searchFrom.getOrDefault(count, FIRST));
    for (int end; (end = nextTaken(start, count)) >= 0; ) {
      start = taken.nextClearBit(end);
    }
    searchFrom.put(count, start);
    return start;
  }

  private int nextTaken(int start, int count) {
    for (int slot = start; slot < start + count; slot++) {
      if (taken.get(slot)) {
        return slot;
      }
    }
    return -1;
  }

  /** For an extent that no reader or root has known, which is free at once. */
  void free(Extent extent) {
    disown(extent);
    taken.clear(extent.slot(), extent.endSlot());
    searchFrom.replaceAll((_, from) -> Math.min(from, extent.slot()));
  }

  void retire(Extent extent) {
    disown(extent);
    retired.set(extent.slot(), extent.endSlot());
    retiredCount += extent.endSlot() - extent.slot();
  }

  private void disown(Extent extent) {
    live.clear(extent.slot(), extent.endSlot());
    liveCount -= extent.endSlot() - extent.slot();
  }

  /** What a root that is written now leaves behind, given the version of the next tree. */
  Retired takeRetired(long version) {
    Retired left = new Retired(retired, retiredCount, version);
    retired = new BitSet();
    retiredCount = 0;
    return left;
  }

  /** That root has been saved. */
  void onSaved(Retired left) {
    resting.add(left);
    restingCount += left.count;
  }

  void onVersion(long version) {
    while (!resting.isEmpty()
        && (resting.element().version + RESTING_VERSIONS <= version
            || restingCount > MAX_SHARES_RESTING * shareOfWaste())) {
      Retired rested = resting.remove();
      restingCount -= rested.count;
      oldestWholeVersion = rested.version;
      taken.andNot(rested.slots);
      searchFrom.clear();
      file.truncate((long) Math.max(FIRST, taken.length()) * SLOT_BYTES);
    }
  }

  byte[] encodeLive() {
    return live.toByteArray();
  }

  long liveBytes() {
    return liveCount * SLOT_BYTES;
  }

  /**
   * The space that a save would give back, in shares that are each worth one. A save retires as
   * much as it writes, so a share must be larger than that, or each would call for the next.
   */
  long sharesRetired(long bytesToSave) {
    return retiredCount / (shareOfWaste() + Math.min(4 * bytesToSave / SLOT_BYTES, liveCount / 3));
  }

  private long shareOfWaste() {
    return MIN_SHARE + liveCount / 16;
  }
}
