package tidemark.store.intake;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.log.RowEdits;
import tidemark.log.RowEdits.Difference;
import tidemark.store.rows.Layer;
import tidemark.store.rows.SortedChunks;

/** Runs in which each primary key has a pair: how its row has changed, and what that is now. */
final class RowPairs {
  /** Small, since the chunks are also where the work on edits is divided. */
  static final int CHUNK_BYTES = 128 << 10;

  /** Each cache keeps them unpacked for a while. */
  private static final int MAX_PLAIN_EDIT_BYTES = 24 << 20;

  private static final int UNCHANGED = 0;
  private static final int EDITED = 1;

  /** Its change cannot be told as an edit. */
  private static final int REPLACED = 2;

  private static final int INSERTED = 3;

  private RowPairs() {}

  static byte[] pair(byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    byte[] after = Objects.requireNonNullElse(newRow, Layer.DELETED);
    ByteWriter out = new ByteWriter(after.length + 24).bytes(after);
    if (Arrays.equals(oldRow, newRow)) {
      return out.int8(UNCHANGED).toBytes();
    }
    Difference difference = oldRow == null ? null : Difference.of(oldRow, newRow);
    if (difference == null) {
      return out.int8(oldRow == null ? INSERTED : REPLACED).toBytes();
    }
    out.int8(EDITED).bytes(difference.plain());
    boolean areAlike = Arrays.equals(difference.plain(), difference.grown());
    return (areAlike ? out : out.raw(difference.grown())).toBytes();
  }

  static byte @Nullable [] newRow(byte[] pair) {
    byte[] row = new ByteReader(pair).bytes();
    return Layer.isDeleted(row) ? null : row;
  }

  /** Null if they cannot be told as {@link RowEdits}. No seal closes meanwhile, hence the cores. */
  static byte @Nullable [] edits(List<SortedChunks> runs) {
    AtomicLong room = new AtomicLong(MAX_PLAIN_EDIT_BYTES);
    List<RowEdits.Builder> parts =
        Runs.onEveryCore(runs, (low, high) -> edits(runs, low, high, room));
    return room.get() < 0 || room.get() == MAX_PLAIN_EDIT_BYTES ? null : RowEdits.pack(parts);
  }

  private static RowEdits.Builder edits(
      List<SortedChunks> runs, byte[] low, byte[] high, AtomicLong room) {
    RowEdits.Builder builder = new RowEdits.Builder();
    boolean isTold =
        room.get() >= 0 && Runs.forEach(runs, low, high, (key, pair) -> add(builder, key, pair));
    room.addAndGet(isTold ? -builder.size() : -MAX_PLAIN_EDIT_BYTES - 1);
    return builder;
  }

  private static boolean add(RowEdits.Builder builder, byte[] key, byte[] pair) {
    ByteReader in = new ByteReader(pair);
    in.skip(in.varInt());
    int kind = in.int8();
    if (kind == EDITED) {
      byte[] plain = in.bytes();
      builder.add(key, new Difference(plain, in.remaining() == 0 ? plain : in.raw(in.remaining())));
    }
    return kind == UNCHANGED || kind == EDITED;
  }
}
