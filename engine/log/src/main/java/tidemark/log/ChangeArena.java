package tidemark.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;

/**
 * The newest key changes, packed into a few large arrays so that the collector has nothing to
 * trace. Each entry links back along two chains, and remembers when the entry before it was
 * committed, which still tells something after that one has been forgotten.
 *
 * <p>One thread appends. An entry never changes and an array is never reused, so a reader that has
 * got an entry's array may go on using it.
 */
final class ChangeArena {
  /** The chain of changes whose index and first key column hash alike. */
  static final int GROUP_CHAIN = 8;

  /** The chain of all changes to one index. */
  static final int INDEX_CHAIN = 24;

  private static final int COLUMNS = 40;
  private static final int INDEX_ID = 48;
  private static final int KEY_LENGTH = 52;
  private static final int BEFORE_LENGTH = 56;
  private static final int AFTER_LENGTH = 60;
  private static final int PATCH_LENGTH = 64;

  /** How far the entry's {@code firstTs} lies above its {@code commitTs}, or less. */
  private static final int FIRST_DISTANCE = 68;

  private static final int HEADER_BYTES = 72;
  private static final int LENGTH_OF_ABSENT = -1;
  private static final int LENGTH_OF_UNKNOWN = -2;
  private static final int CHUNKS = 256;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final byte[] NO_CHUNK = new byte[0];

  private final AtomicReferenceArray<byte[]> chunks = new AtomicReferenceArray<>(CHUNKS);
  private long budgetBytes;
  private int chunkBytes;
  private long heldBytes;
  private volatile long firstChunk;
  private long lastChunk;
  private byte[] current = NO_CHUNK;
  private int used;

  ChangeArena(long budgetBytes) {
    chunks.set(0, NO_CHUNK);
    setBudget(budgetBytes);
  }

  void setBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    this.chunkBytes = Math.toIntExact(Math.max(256, budgetBytes / CHUNKS));
    forgetFor(0);
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Stores a change at the head of both its chains. */
  void append(KeyChange change, ChainHeads groups, int group, ChainHeads index) {
    byte[] key = change.key();
    byte[] patch = encode(change.patch());
    int size =
        HEADER_BYTES + key.length + change.before().length + change.after().length + patch.length;
    byte[] chunk = chunkWithRoom(size);
    int at = used;
    used += size;
    LONGS.set(chunk, at, change.commitTs());
    link(chunk, at + GROUP_CHAIN, groups, group);
    link(chunk, at + INDEX_CHAIN, index, 0);
    LONGS.set(chunk, at + COLUMNS, change.changedColumns());
    INTS.set(chunk, at + INDEX_ID, change.indexId());
    INTS.set(
        chunk,
        at + FIRST_DISTANCE,
        Math.clamp(change.firstTs() - change.commitTs(), 0, Integer.MAX_VALUE));
    int next = put(key, chunk, at + KEY_LENGTH, at + HEADER_BYTES);
    next = put(change.before(), chunk, at + BEFORE_LENGTH, next);
    next = put(change.after(), chunk, at + AFTER_LENGTH, next);
    put(patch, chunk, at + PATCH_LENGTH, next);
    long position = lastChunk << 32 | at;
    groups.advance(group, change.commitTs(), position);
    index.advance(0, change.commitTs(), position);
  }

  /** The array that holds an entry, or null if it has been forgotten. */
  byte @Nullable [] chunkOf(long position) {
    // In this order, since the slot gets another array only after the first has moved past it.
    byte[] chunk = chunks.get(slot(position >>> 32));
    return position >>> 32 >= firstChunk ? chunk : null;
  }

  /** Reads a byte of an entry, forgotten or not, so that the wait for it overlaps others. */
  int touch(long position) {
    byte[] chunk = chunks.get(slot(position >>> 32));
    int key = (int) position + HEADER_BYTES;
    return chunk != null && key < chunk.length ? chunk[(int) position] + chunk[key] : 0;
  }

  static int mark(byte[] chunk, long position) {
    int at = (int) position;
    return ReadRanges.mark(chunk, at + HEADER_BYTES, (int) INTS.get(chunk, at + KEY_LENGTH));
  }

  static long previousTs(byte[] chunk, long position, int chain) {
    return (long) LONGS.get(chunk, (int) position + chain);
  }

  static long previous(byte[] chunk, long position, int chain) {
    return (long) LONGS.get(chunk, (int) position + chain + Long.BYTES);
  }

  static boolean isIn(byte[] chunk, long position, KeyRange range) {
    int at = (int) position;
    return (int) INTS.get(chunk, at + INDEX_ID) == range.indexId()
        && range.contains(chunk, at + HEADER_BYTES, (int) INTS.get(chunk, at + KEY_LENGTH));
  }

  static byte[] key(byte[] chunk, long position) {
    return get(chunk, (int) position + KEY_LENGTH, (int) position + HEADER_BYTES);
  }

  static KeyChange read(byte[] chunk, long position) {
    int at = (int) position;
    byte[] key = key(chunk, position);
    byte[] before = get(chunk, at + BEFORE_LENGTH, at + HEADER_BYTES + key.length);
    byte[] after = get(chunk, at + AFTER_LENGTH, at + HEADER_BYTES + key.length + before.length);
    byte[] patch =
        get(
            chunk,
            at + PATCH_LENGTH,
            at + HEADER_BYTES + key.length + before.length + after.length);
    long commitTs = (long) LONGS.get(chunk, at);
    return new KeyChange(
        commitTs,
        commitTs + (int) INTS.get(chunk, at + FIRST_DISTANCE),
        (int) INTS.get(chunk, at + INDEX_ID),
        key,
        (long) LONGS.get(chunk, at + COLUMNS),
        before,
        after,
        KeyChange.isAbsent(patch) ? null : RowPatch.readFrom(new ByteReader(patch)));
  }

  private static byte[] encode(@Nullable RowPatch patch) {
    if (patch == null) {
      return KeyChange.ABSENT;
    }
    ByteWriter out = new ByteWriter();
    patch.writeTo(out);
    return out.toBytes();
  }

  private static int slot(long chunkNumber) {
    return (int) (chunkNumber % CHUNKS);
  }

  private byte[] chunkWithRoom(int size) {
    if (size <= current.length - used) {
      return current;
    }
    int length = Math.max(size, chunkBytes);
    lastChunk++;
    forgetFor(length);
    used = 0;
    heldBytes += length;
    current = new byte[length];
    chunks.set(slot(lastChunk), current);
    return current;
  }

  /** Makes room for a last chunk of this length. */
  private void forgetFor(int length) {
    for (long first = firstChunk;
        first < lastChunk && (lastChunk - first >= CHUNKS || heldBytes + length > budgetBytes);
        first++) {
      firstChunk = first + 1;
      heldBytes -= chunks.getAndSet(slot(first), NO_CHUNK).length;
    }
  }

  private static void link(byte[] chunk, int at, ChainHeads heads, int chain) {
    LONGS.set(chunk, at, heads.stamp(chain));
    LONGS.set(chunk, at + Long.BYTES, heads.position(chain));
  }

  private static int put(byte[] bytes, byte[] chunk, int lengthAt, int at) {
    int length =
        KeyChange.isAbsent(bytes)
            ? LENGTH_OF_ABSENT
            : KeyChange.isUnknown(bytes) ? LENGTH_OF_UNKNOWN : bytes.length;
    INTS.set(chunk, lengthAt, length);
    System.arraycopy(bytes, 0, chunk, at, bytes.length);
    return at + bytes.length;
  }

  private static byte[] get(byte[] chunk, int lengthAt, int at) {
    int length = (int) INTS.get(chunk, lengthAt);
    return switch (length) {
      case LENGTH_OF_ABSENT -> KeyChange.ABSENT;
      case LENGTH_OF_UNKNOWN -> KeyChange.UNKNOWN;
      default -> Arrays.copyOfRange(chunk, at, at + length);
    };
  }
}
