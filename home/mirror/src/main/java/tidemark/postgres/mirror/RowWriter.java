package tidemark.postgres.mirror;

import java.util.BitSet;
import java.util.Collections;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.stream.Change;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;
import tidemark.store.rows.LeanRow;

/**
 * Puts streamed rows into a table's delta, with the values that the stream leaves out. It belongs
 * to the sealer's thread.
 */
final class RowWriter {
  private final MirroredTable mirrored;
  private final Intake intake;

  RowWriter(MirroredTable mirrored, Intake intake) {
    this.mirrored = mirrored;
    this.intake = intake;
  }

  void apply(Arrivals.Decoded change, @Nullable Merge copying) {
    if (mirrored.isKeyless()) {
      applyToBag(change.images().before(), change.images().after());
    } else if (copying == null) {
      applyKeyed(change, null);
    } else {
      synchronized (copying) {
        applyKeyed(change, copying);
      }
    }
  }

  private void applyKeyed(Arrivals.Decoded change, @Nullable Merge copying) {
    @Nullable Object[] before = change.images().before();
    @Nullable Object[] after = change.images().after();
    RowKey oldKey = mirrored.key(Objects.requireNonNull(before == null ? after : before));
    if (after == null) {
      put(oldKey, null, copying);
      return;
    }
    if (before != null) {
      MirroredTable.fill(after, before, true);
    }
    RowKey newKey = before == null ? oldKey : mirrored.key(after);
    if (copying == null && !isComplete(after)) {
      applyPartial(oldKey, newKey, after);
      return;
    }
    if (!isComplete(after)) {
      @Nullable Object[] known = knownValues(oldKey, copying);
      if (known != null) {
        MirroredTable.fill(after, known, false);
      }
    }
    boolean isWhole = isComplete(after);
    if (!newKey.equals(oldKey)) {
      put(oldKey, null, isWhole ? copying : null);
    }
    if (isWhole) {
      put(newKey, MirroredTable.encode(after), copying);
    } else {
      Objects.requireNonNull(copying).putPartial(oldKey, newKey, after, change.xid());
    }
  }

  /** A table in doubt may lack the row. Nulls then stand in until it has been compared. */
  private void applyPartial(RowKey oldKey, RowKey newKey, @Nullable Object[] after) {
    LeanRow lean = oldKey.equals(newKey) ? leanRowKept(oldKey, after) : null;
    @Nullable Object[] known =
        lean == null
            ? knownValues(oldKey, null)
            : mirrored.table().decode(lean.image(), 0, lean.image().length);
    if (known == null && mirrored.discrepancy() == null) {
      throw new SqlException(
          SqlState.INTERNAL_ERROR, "a row that was updated is not in the mirror");
    }
    Comparison comparison = mirrored.comparison();
    if (comparison != null) {
      BitSet leftOut = new BitSet();
      IntStream.range(0, after.length)
          .filter(i -> Change.UNCHANGED.equals(after[i]))
          .forEach(leftOut::set);
      comparison.onPartial(oldKey, newKey, leftOut, known != null);
    }
    MirroredTable.fill(after, known == null ? new Object[after.length] : known, false);
    if (!newKey.equals(oldKey)) {
      mirrored.delta().put(oldKey, null);
    }
    byte[] row = MirroredTable.encode(after);
    if (lean != null) {
      LeanRow updated = new LeanRow(lean.owner(), lean.apart(), row);
      MirroredTable.requireFit(updated.wholeLength());
      row = updated.encode();
    }
    mirrored.delta().put(newKey, row);
  }

  /**
   * The stored row, with only those values apart that an update leaves alone, so that they need not
   * be read. Null if it is whole, or if an index needs one of them.
   */
  private @Nullable LeanRow leanRowKept(RowKey key, @Nullable Object[] after) {
    byte[] stored =
        mirrored.delta().covers(key)
            ? mirrored.delta().row(key)
            : intake.storedRow(mirrored.table(), key);
    if (stored == null || !LeanRow.isLean(stored)) {
      return null;
    }
    LeanRow lean = LeanRow.decode(stored);
    lean.apart().keySet().removeIf(slot -> !Change.UNCHANGED.equals(after[slot]));
    boolean isIndexed =
        mirrored.storedIndexes().stream()
            .anyMatch(index -> !Collections.disjoint(index.columns(), lean.apart().keySet()));
    return isIndexed || mirrored.table().isGone(lean.image(), 0) ? null : lean;
  }

  private void applyToBag(
      @Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
    if (before != null) {
      int count = countOf(before);
      if (count == 0) {
        throw new SqlException(
            SqlState.INTERNAL_ERROR, "a row that was changed is not in the mirror");
      }
      put(mirrored.key(Bag.keyed(before, count - 1)), null, null);
    }
    if (after != null) {
      if (before != null) {
        MirroredTable.fill(after, before, false);
      }
      @Nullable Object[] row = Bag.keyed(after, countOf(after));
      put(mirrored.key(row), MirroredTable.encode(row), null);
    }
  }

  private int countOf(@Nullable Object[] values) {
    return Bag.count(number -> mirrored.row(mirrored.key(Bag.keyed(values, number))) != null);
  }

  private @Nullable Object @Nullable [] knownValues(RowKey key, @Nullable Merge copying) {
    @Nullable Object[] partial = copying == null ? null : copying.partial(key);
    if (partial != null) {
      return partial;
    }
    byte[] row = mirrored.row(key);
    return row == null ? null : mirrored.table().decode(row, 0, row.length);
  }

  void put(RowKey key, byte @Nullable [] row, @Nullable Merge copying) {
    mirrored.delta().put(key, row);
    if (copying != null) {
      copying.onWhole(key);
    }
    Comparison comparison = mirrored.comparison();
    if (comparison != null) {
      comparison.onWhole(key);
    }
  }

  static boolean isComplete(@Nullable Object[] values) {
    for (Object value : values) {
      if (Change.UNCHANGED.equals(value)) {
        return false;
      }
    }
    return true;
  }
}
