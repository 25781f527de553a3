package tidemark.postgres.mirror;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;
import tidemark.store.rows.LeanRow;

/**
 * The rows as the stream has left them: the store's, under those that no seal has taken yet. Where
 * it has missed a change, it knows only the rows that were written since, until the store has
 * caught up. Positions are in PostgreSQL's WAL. One thread uses it.
 */
final class UnsealedRows {
  private static final long MAX_BYTES = 32 << 20;
  private static final int ENTRY_BYTES = 160;

  /** Reading a longer row would hold up the stream. */
  private static final int MAX_STORED_ROW_BYTES = 64 << 10;

  /**
   * @param row null if there is none, or if it is not known
   */
  record Version(boolean isKnown, byte @Nullable [] row) {
    static final Version ABSENT = new Version(true, null);
    static final Version UNKNOWN = new Version(false, null);

    static Version of(byte[] row) {
      return new Version(true, row);
    }
  }

  private record Place(int table, RowKey key) {}

  private record Written(Place place, Version version, long number, long position) {
    long bytes() {
      return (long) ENTRY_BYTES + (version.row == null ? 0 : version.row.length);
    }
  }

  /** A change of unknown rows, which came after the write of this number. */
  private record Missed(long number, long position) {}

  private final Map<Place, Written> newest = new HashMap<>();
  private final ArrayDeque<Written> inOrder = new ArrayDeque<>();

  /** By table, the last that the store may lack. */
  private final Map<Integer, Missed> missed = new HashMap<>();

  /** Up to here, it may have missed changes of any table. */
  private long missedPosition;

  private long writes;
  private long bytes;

  private Intake.@Nullable Head head;
  private long sealedPosition;
  private long commitPosition;

  /** Turns to a commit. The head must have every commit up to the sealed position, and not this. */
  void begin(Intake.Head newHead, long newSealedPosition, long position) {
    if (bytes > MAX_BYTES) {
      forgetThrough(commitPosition);
    }
    head = newHead;
    sealedPosition = newSealedPosition;
    commitPosition = position;
    missed.values().removeIf(each -> each.position <= sealedPosition);
    while (!inOrder.isEmpty() && inOrder.getFirst().position <= sealedPosition) {
      Written sealed = inOrder.removeFirst();
      newest.remove(sealed.place, sealed);
      bytes -= sealed.bytes();
    }
  }

  /** Any row may have changed, up to a position. */
  void forgetThrough(long position) {
    missedPosition = Math.max(missedPosition, position);
    if (bytes > 0) {
      newest.clear();
      inOrder.clear();
      bytes = 0;
    }
  }

  /** The present commit may have changed any row of a table. */
  void forget(Table table) {
    missed.put(table.primaryKey().id(), new Missed(writes, commitPosition));
  }

  void put(Table table, RowKey key, Version version) {
    Written written =
        new Written(new Place(table.primaryKey().id(), key), version, ++writes, commitPosition);
    newest.put(written.place, written);
    inOrder.add(written);
    bytes += written.bytes();
  }

  Version get(Table table, RowKey key) {
    Missed last = missed.get(table.primaryKey().id());
    Written written = newest.get(new Place(table.primaryKey().id(), key));
    if (written != null && (last == null || written.number > last.number)) {
      return written.version;
    }
    return last != null || missedPosition > sealedPosition ? Version.UNKNOWN : stored(table, key);
  }

  private Version stored(Table table, RowKey key) {
    Intake.Head store = Objects.requireNonNull(head);
    byte[] row = store.storedRow(table, key);
    if (row != null && LeanRow.isLean(row)) {
      if (LeanRow.decode(row).wholeLength() > MAX_STORED_ROW_BYTES) {
        return Version.UNKNOWN;
      }
      row = store.row(table, key);
    }
    return row == null || table.isGone(row, 0) ? Version.ABSENT : Version.of(row);
  }
}
