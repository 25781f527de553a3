package tidemark.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tidemark.core.KeyRange;

/**
 * The newest key changes, packed into a few large arrays so that the collector has nothing to
 * trace. Each entry links back along two chains, and remembers when the entry before it was
 * committed, which still tells something after that one has been forgotten.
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
  private static final int HEADER_BYTES = 64;
  private static final int LENGTH_OF_ABSENT = -1;
  private static final int LENGTH_OF_UNKNOWN = -2;
  private static final int CHUNKS = 256;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final byte[] NO_CHUNK = new byte[0];

  private final byte[][] chunks = new byte[CHUNKS][];
  private final long budgetBytes;
  private final int chunkBytes;
  private long heldBytes;
  private long firstChunk;
  private long lastChunk;
  private int used;

  ChangeArena(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    this.chunkBytes = Math.toIntExact(Math.max(256, budgetBytes / CHUNKS));
    Arrays.fill(chunks, NO_CHUNK);
  }

  /**
   * Stores a change at the head of both its chains. A head is a timestamp and then a position: the
   * pair in {@code groupHeads} from {@code groupSlot}, and {@code indexHead}.
   */
  void append(KeyChange change, long[] groupHeads, int groupSlot, long[] indexHead) {
    byte[] key = change.key();
    int size = HEADER_BYTES + key.length + change.before().length + change.after().length;
    byte[] chunk = chunkWithRoom(size);
    int at = used;
    used += size;
    LONGS.set(chunk, at, change.commitTs());
    long position = lastChunk << 32 | at;
    link(chunk, at + GROUP_CHAIN, groupHeads, groupSlot, change.commitTs(), position);
    link(chunk, at + INDEX_CHAIN, indexHead, 0, change.commitTs(), position);
    LONGS.set(chunk, at + COLUMNS, change.changedColumns());
    INTS.set(chunk, at + INDEX_ID, change.indexId());
    int next = put(key, chunk, at + KEY_LENGTH, at + HEADER_BYTES);
    next = put(change.before(), chunk, at + BEFORE_LENGTH, next);
    put(change.after(), chunk, at + AFTER_LENGTH, next);
  }

  boolean holds(long position) {
    return position >>> 32 >= firstChunk;
  }

  /** Reads a byte of an entry, forgotten or not, so that the wait for it overlaps others. */
  int touch(long position) {
    byte[] chunk = chunk(position);
    int key = (int) position + HEADER_BYTES;
    return key < chunk.length ? chunk[(int) position] + chunk[key] : 0;
  }

  int mark(long position) {
    byte[] chunk = chunk(position);
    int at = (int) position;
    return ReadRanges.mark(chunk, at + HEADER_BYTES, (int) INTS.get(chunk, at + KEY_LENGTH));
  }

  long previousTs(long position, int chain) {
    return (long) LONGS.get(chunk(position), (int) position + chain);
  }

  long previous(long position, int chain) {
    return (long) LONGS.get(chunk(position), (int) position + chain + Long.BYTES);
  }

  boolean isIn(long position, KeyRange range) {
    byte[] chunk = chunk(position);
    int at = (int) position;
    return (int) INTS.get(chunk, at + INDEX_ID) == range.indexId()
        && range.contains(chunk, at + HEADER_BYTES, (int) INTS.get(chunk, at + KEY_LENGTH));
  }

  KeyChange read(long position) {
    byte[] chunk = chunk(position);
    int at = (int) position;
    byte[] key = get(chunk, at + KEY_LENGTH, at + HEADER_BYTES);
    byte[] before = get(chunk, at + BEFORE_LENGTH, at + HEADER_BYTES + key.length);
    byte[] after = get(chunk, at + AFTER_LENGTH, at + HEADER_BYTES + key.length + before.length);
    return new KeyChange(
        (long) LONGS.get(chunk, at),
        (int) INTS.get(chunk, at + INDEX_ID),
        key,
        (long) LONGS.get(chunk, at + COLUMNS),
        before,
        after);
  }

  private byte[] chunk(long position) {
    return chunks[slot(position >>> 32)];
  }

  private static int slot(long chunkNumber) {
    return (int) (chunkNumber % CHUNKS);
  }

  private byte[] chunkWithRoom(int size) {
    if (size <= chunks[slot(lastChunk)].length - used) {
      return chunks[slot(lastChunk)];
    }
    int length = Math.max(size, chunkBytes);
    lastChunk++;
    byte[] spare = NO_CHUNK;
    while (firstChunk < lastChunk
        && (lastChunk - firstChunk >= CHUNKS || heldBytes + length > budgetBytes)) {
      spare = chunks[slot(firstChunk)];
      heldBytes -= spare.length;
      chunks[slot(firstChunk++)] = NO_CHUNK;
    }
    used = 0;
    heldBytes += length;
    chunks[slot(lastChunk)] = spare.length == length ? spare : new byte[length];
    return chunks[slot(lastChunk)];
  }

  private static void link(byte[] chunk, int at, long[] heads, int slot, long ts, long position) {
    LONGS.set(chunk, at, heads[slot]);
    LONGS.set(chunk, at + Long.BYTES, heads[slot + 1]);
    heads[slot] = ts;
    heads[slot + 1] = position;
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
