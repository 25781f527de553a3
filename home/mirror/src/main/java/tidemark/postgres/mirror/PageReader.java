package tidemark.postgres.mirror;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.ColumnTypes.Decoder;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.CopyReader;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.RowKey;

/** Reads some rows of a table in one snapshot. */
@SuppressWarnings("ByteBufferBackingArray") // Each message wraps a whole array.
final class PageReader {
  private static final int PIECE_BYTES = 1 << 20;

  /** Each index may get a copy of a piece. */
  private static final int INDEXED_PIECE_BYTES = 8 << 20;

  /** Beyond this, rows are handed on while the table is still locked. */
  private static final int MAX_HELD_PIECES = 24;

  private static final int HEADER_BYTES = 19;

  /** Takes the rows that have been read. */
  interface Sink {
    void accept(List<Delta> pieces, boolean isLocked) throws SQLException, InterruptedException;
  }

  private final Table table;
  private final List<Decoder> decoders;
  private final int[] allSlots;
  private final Parts parts;
  private final boolean isKeyless;

  PageReader(MirroredTable mirrored) {
    table = mirrored.table();
    decoders = mirrored.decoders();
    allSlots = IntStream.range(0, decoders.size()).toArray();
    parts = mirrored.parts();
    isKeyless = mirrored.isKeyless();
  }

  Table table() {
    return table;
  }

  /** Ends the transaction that {@link #lock} began, and gives how many rows it read. */
  long read(Link link, Selection selection, Sink sink) throws SQLException, InterruptedException {
    Map<RowKey, Integer> equalRows = new HashMap<>();
    CopyReader copy = new CopyReader(link, link.copying().copyOut(statement(selection)));
    List<Delta> pieces = new ArrayList<>(List.of(new Delta(table)));
    long rows = 0;
    int pieceBytes = Math.min(PIECE_BYTES, INDEXED_PIECE_BYTES / table.indexes().size());
    // Each row is a message, and the first follows the header.
    int start = HEADER_BYTES;
    for (byte[] message; (message = copy.next()) != null; start = 0) {
      if (copy.wasCut()) {
        throw MirroredTable.rowTooLarge();
      }
      @Nullable Object[] values = decode(message, start);
      if (values != null) {
        parts.mark(values, selection.leaf().table().oid());
        if (isKeyless) {
          values =
              Bag.keyed(values, equalRows.merge(key(Bag.keyed(values, 0)), 1, Integer::sum) - 1);
        }
        pieces.getLast().put(key(values), MirroredTable.encode(values));
        rows++;
      }
      if (pieces.getLast().bytes() > pieceBytes) {
        if (pieces.stream().mapToLong(Delta::bytes).sum() > MAX_HELD_PIECES * PIECE_BYTES) {
          if (isKeyless) {
            throw new SQLException("it has no key, and is too large to be read at once");
          }
          sink.accept(pieces, /* isLocked= */ true);
          pieces.clear();
        }
        pieces.add(new Delta(table));
      }
    }
    link.execute("COMMIT");
    sink.accept(pieces, /* isLocked= */ false);
    return rows;
  }

  private RowKey key(@Nullable Object[] values) {
    return new RowKey(table.key(table.primaryKey(), values));
  }

  /** Begins a transaction. The name may have passed to another table, if only for a moment. */
  static void lock(Link link, Leaf leaf) throws SQLException {
    String name = leaf.table().name().quoted();
    Batch batch = new Batch();
    batch.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    batch.execute("LOCK TABLE ONLY " + name + " IN ACCESS SHARE MODE NOWAIT");
    Supplier<Long> oid = batch.one("SELECT ?::regclass::oid", row -> row.getLong(1), name);
    batch.run(link);
    if (oid.get() != leaf.table().oid()) {
      throw new SQLException("it was renamed while it was being copied");
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private String statement(Selection selection) {
    return "COPY (SELECT %s %s) TO STDOUT (FORMAT binary)"
        .formatted(
            IntStream.of(allSlots)
                .mapToObj(i -> decoders.get(i) == Decoder.NOTHING ? "NULL" : Selection.column(i))
                .collect(Collectors.joining(", ")),
            selection.from());
  }

  /** Null for the trailer. */
  private @Nullable Object @Nullable [] decode(byte[] message, int start) {
    ByteBuffer in = ByteBuffer.wrap(message).position(start);
    if (in.getShort() < 0) {
      return null;
    }
    @Nullable Object[] values = new Object[decoders.size()];
    for (int slot : allSlots) {
      values[slot] = decodeNext(in, slot);
    }
    return values;
  }

  private @Nullable Object decodeNext(ByteBuffer in, int slot) {
    int length = in.getInt();
    if (length < 0) {
      return null;
    }
    in.position(in.position() + length);
    return decoders.get(slot).decode(in.array(), in.position() - length, length);
  }
}
