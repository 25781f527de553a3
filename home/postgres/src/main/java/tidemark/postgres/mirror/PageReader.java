package tidemark.postgres.mirror;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import tidemark.postgres.catalog.ColumnTypes.Decoder;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.connect.Link;
import tidemark.postgres.seal.Demands;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/** Reads some rows of a table in one snapshot, and merges them into the store. */
final class PageReader {
  private static final int PIECE_BYTES = 1 << 20;

  /** Beyond this, rows are stored while the table is still locked. */
  private static final int MAX_HELD_PIECES = 24;

  private static final int HEADER_BYTES = 19;
  private static final Duration STALL_PAUSE = Duration.ofMillis(100);

  private final MirroredTable table;
  private final Intake intake;
  private final Demands demands;
  private final LongAdder copiedRows;

  PageReader(MirroredTable table, Intake intake, Demands demands, LongAdder copiedRows) {
    this.table = table;
    this.intake = intake;
    this.demands = demands;
    this.copiedRows = copiedRows;
  }

  /**
   * Gives how many rows it read.
   *
   * @param condition makes the {@code WHERE} clause from the names of the root's columns
   */
  long read(Link link, Merge merge, int leafNumber, Function<List<String>, String> condition)
      throws SQLException, InterruptedException {
    Leaf leaf = table.stored().source().leaves().get(leafNumber);
    try (Merge.Window window = merge.open()) {
      lock(link, leaf);
      if (table.isKeyless()) {
        table.postponed().onRead(Snapshot.read(link));
      }
      Map<RowKey, Integer> equalRows = new HashMap<>();
      CopyOut copy = link.copying().copyOut(statement(leaf, condition));
      List<Delta> pieces = new ArrayList<>(List.of(new Delta(table.table())));
      long rows = 0;
      // Each row is a message, and the first follows the header.
      int start = HEADER_BYTES;
      for (byte[] message; (message = copy.readFromCopy()) != null; start = 0) {
        @Nullable Object[] values = decode(message, start);
        if (values != null) {
          if (table.isKeyless()) {
            values =
                Bag.keyed(
                    values, equalRows.merge(table.key(Bag.keyed(values, 0)), 1, Integer::sum) - 1);
          }
          pieces.getLast().put(table.key(values), MirroredTable.encode(values));
          rows++;
        }
        if (pieces.getLast().bytes() > PIECE_BYTES) {
          if (pieces.stream().mapToLong(Delta::bytes).sum() > MAX_HELD_PIECES * PIECE_BYTES) {
            if (table.isKeyless()) {
              throw new SQLException("it has no key, and is too large to be read at once");
            }
            store(merge, window, pieces, /* isLocked= */ true);
          }
          pieces.add(new Delta(table.table()));
        }
      }
      link.execute("COMMIT");
      store(merge, window, pieces, /* isLocked= */ false);
      copiedRows.add(rows);
      return rows;
    }
  }

  /** The name may have passed to another table, if only for a moment. */
  private static void lock(Link link, Leaf leaf) throws SQLException {
    String name = leaf.table().name().quoted();
    link.execute(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK TABLE ONLY "
            + name
            + " IN ACCESS SHARE MODE NOWAIT");
    if (link.one("SELECT ?::regclass::oid", row -> row.getLong(1), name) != leaf.table().oid()) {
      throw new SQLException("it was renamed while it was being copied");
    }
  }

  /** Columns go by position, as they do in the stream. */
  @SuppressWarnings("ReferenceEquality")
  private String statement(Leaf leaf, Function<List<String>, String> condition) {
    List<Decoder> decoders = table.decoders();
    List<String> names =
        IntStream.range(0, decoders.size()).mapToObj(i -> "\"#" + i + '"').toList();
    return "COPY (SELECT %s FROM ONLY %s AS t (%s) WHERE %s) TO STDOUT (FORMAT binary)"
        .formatted(
            IntStream.range(0, decoders.size())
                .mapToObj(i -> decoders.get(i) == Decoder.NOTHING ? "NULL" : names.get(i))
                .collect(Collectors.joining(", ")),
            leaf.table().name().quoted(),
            leaf.positions().stream().map(names::get).collect(Collectors.joining(", ")),
            condition.apply(names));
  }

  /** Null for the trailer. */
  private @Nullable Object @Nullable [] decode(byte[] message, int start) {
    ByteBuffer in = ByteBuffer.wrap(message).position(start);
    int count = in.getShort();
    if (count < 0) {
      return null;
    }
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      int length = in.getInt();
      if (length >= 0) {
        values[i] = table.decoders().get(i).decode(message, in.position(), length);
        in.position(in.position() + length);
      }
    }
    return values;
  }

  /**
   * The seal takes the stream past the snapshot, and abandons the copy if the table has changed.
   */
  private void store(Merge merge, Merge.Window window, List<Delta> pieces, boolean isLocked)
      throws SQLException, InterruptedException {
    while (!demands.awaitSeal()) {
      if (isLocked || merge.isAbandoned()) {
        throw new SQLException("the stream is behind", Link.LOCKED);
      }
      Thread.sleep(STALL_PAUSE);
    }
    for (Delta piece : pieces) {
      intake.awaitRoomToCopy();
      merge.store(window, piece);
    }
    pieces.clear();
  }
}
