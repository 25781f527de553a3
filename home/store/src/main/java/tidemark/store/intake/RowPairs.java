package tidemark.store.intake;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.log.RowEdits;
import tidemark.store.rows.Layer;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.StorageKeys;

/** Runs in which each primary key has its row before and after a change. */
final class RowPairs {
  /** Small, since the chunks are also where the work on edits is divided. */
  static final int CHUNK_BYTES = 128 << 10;

  /** Each cache keeps them unpacked for a while. */
  private static final int MAX_PLAIN_EDIT_BYTES = 24 << 20;

  private RowPairs() {}

  static byte[] pair(byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    byte[] before = Objects.requireNonNullElse(oldRow, Layer.DELETED);
    byte[] after = Objects.requireNonNullElse(newRow, Layer.DELETED);
    return new ByteWriter(before.length + after.length + 4).bytes(before).raw(after).toBytes();
  }

  static byte @Nullable [] newRow(byte[] pair) {
    ByteReader in = new ByteReader(pair);
    in.skip(in.varInt());
    return in.remaining() == 0 ? null : in.raw(in.remaining());
  }

  /** Null if they cannot be told as {@link RowEdits}. No seal closes meanwhile, hence the cores. */
  static byte @Nullable [] edits(List<SortedChunks> runs) {
    List<byte[]> cuts = new ArrayList<>(List.of(StorageKeys.FIRST, StorageKeys.LAST));
    runs.forEach(run -> run.chunks().forEach(chunk -> cuts.add(chunk.key(0))));
    cuts.sort(StorageKeys.ORDER);
    AtomicLong room = new AtomicLong(MAX_PLAIN_EDIT_BYTES);
    List<RowEdits.Builder> parts =
        IntStream.range(1, cuts.size())
            .parallel()
            .mapToObj(i -> edits(runs, cuts.get(i - 1), cuts.get(i), room))
            .toList();
    return room.get() < 0 || room.get() == MAX_PLAIN_EDIT_BYTES ? null : RowEdits.pack(parts);
  }

  private static RowEdits.Builder edits(
      List<SortedChunks> runs, byte[] low, byte[] high, AtomicLong room) {
    RowEdits.Builder builder = new RowEdits.Builder();
    boolean isTold =
        room.get() >= 0
            && Runs.forEach(
                runs,
                low,
                high,
                (key, pair) -> {
                  byte[] oldRow = new ByteReader(pair).bytes();
                  byte[] newRow = newRow(pair);
                  return Layer.isDeleted(oldRow)
                      ? newRow == null
                      : Arrays.equals(oldRow, newRow) || builder.add(key, oldRow, newRow);
                });
    room.addAndGet(isTold ? -builder.size() : -MAX_PLAIN_EDIT_BYTES - 1);
    return builder;
  }
}
