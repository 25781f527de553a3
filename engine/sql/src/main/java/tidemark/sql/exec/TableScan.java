package tidemark.sql.exec;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;
import tidemark.sql.catalog.Table;

/** Reads a table's rows through an index, and records the ranges that it read. */
public final class TableScan implements RowProducer {
  private final int number;
  private final Table table;
  private final int cursorSlot;
  private final Access access;
  private final boolean descending;
  private final boolean isLookUp;
  private final boolean hasGoneRows;
  private final Expr[] conditions;
  private final RowLoader beforeConditions;
  private final RowLoader afterConditions;
  private final @Nullable Lookahead lookahead;

  /**
   * Makes a scan.
   *
   * @param conditions those that the ranges do not settle
   * @param needed the slots that are read once a row has passed
   * @param next how the next table of a join is read, if it is read again for each row of this one
   */
  public TableScan(
      int number,
      Relation relation,
      Access access,
      boolean descending,
      List<Expr> conditions,
      BitSet needed,
      @Nullable Access next) {
    this.number = number;
    this.table = relation.requireTable();
    this.cursorSlot = relation.cursorSlot();
    this.access = access;
    this.descending = descending;
    this.isLookUp = access.isLookUp();
    this.hasGoneRows = !table.goneParts().isEmpty();
    this.conditions = conditions.toArray(Expr[]::new);
    BitSet tested = Expr.slotsOf(conditions);
    BitSet rest = (BitSet) needed.clone();
    rest.andNot(tested);
    beforeConditions = RowLoader.of(relation, tested);
    afterConditions = RowLoader.of(relation, rest);
    // Rows that a condition discards would be looked ahead for in vain.
    lookahead =
        next == null || isLookUp || !conditions.isEmpty() ? null : Lookahead.of(relation, next);
  }

  public int number() {
    return number;
  }

  /** Each relation of a statement has its own. */
  public int cursorSlot() {
    return cursorSlot;
  }

  public Access access() {
    return access;
  }

  @Override
  public boolean forEach(Run run, Sink sink) {
    if (!access.hasOneRange()) {
      Access.Span span = access.span(run);
      return access.forEachRange(run, descending, span, range -> read(range, span, run, sink));
    }
    KeyRange range = access.onlyRange(run);
    return range == null || read(range, null, run, sink);
  }

  /** The first of its ranges, or null. Its bounds must depend on the call alone. */
  public @Nullable KeyRange firstRange(Run run) {
    if (access.hasOneRange()) {
      return access.onlyRange(run);
    }
    @Nullable KeyRange[] first = {null};
    access.forEachRange(
        run,
        descending,
        range -> {
          first[0] = range;
          return false;
        });
    return first[0];
  }

  public boolean isDescending() {
    return descending;
  }

  /** The key, in its index, of the row that it has just passed on. */
  public byte[] currentKey(Run run) {
    return keyOf((RowCursor) Objects.requireNonNull(run.slots[cursorSlot]));
  }

  private byte[] keyOf(RowCursor row) {
    byte[] key = row.key();
    return key != null ? key : table.key(access.index(), row.array(), row.offset(), row.length());
  }

  /**
   * Its rows at some keys, given in ascending order. They must lie in its ranges, and are not
   * recorded.
   */
  public RowProducer only(List<byte[]> keys) {
    return (run, sink) -> {
      try (RowCursor rows =
          PickedRows.at(access.index().id(), descending ? keys.reversed() : keys, run.source)) {
        return pass(rows, run, sink);
      }
    };
  }

  private RowCursor open(KeyRange range, Access.@Nullable Span span, RowSource source) {
    if (span != null) {
      return new SkippingCursor(source, this::keyOf, span, range, descending);
    }
    return isLookUp ? source.lookUp(range) : source.scan(range, descending);
  }

  private boolean read(KeyRange range, Access.@Nullable Span span, Run run, Sink sink) {
    int recorded = run.record(number, range);
    try (RowCursor rows = open(range, span, run.source)) {
      boolean finished = pass(rows, run, sink);
      if (!finished && !isLookUp) {
        byte[] last = table.key(access.index(), rows.array(), rows.offset(), rows.length());
        run.narrow(recorded, upTo(last, range));
      }
      return finished;
    }
  }

  private boolean pass(RowCursor rows, Run run, Sink sink) {
    @Nullable Object[] slots = run.slots;
    slots[cursorSlot] = rows;
    Lookahead ahead = lookahead != null && lookahead.helps(run) ? lookahead : null;
    for (long count = 0, announced = 0; rows.next(); count++) {
      run.visitRow();
      if (ahead != null && count == announced) {
        announced += ahead.announce(rows, count == 0, run);
      }
      byte[] row = rows.array();
      int offset = rows.offset();
      int length = rows.length();
      if (hasGoneRows && table.isGone(row, offset)) {
        continue;
      }
      beforeConditions.load(row, offset, length, slots);
      if (Expr.allHold(conditions, run)) {
        afterConditions.load(row, offset, length, slots);
        if (!sink.accept()) {
          return false;
        }
      }
    }
    return true;
  }

  /** The part of a range that has been read once the scan has reached a key. */
  private KeyRange upTo(byte[] key, KeyRange range) {
    int indexId = range.indexId();
    return descending
        ? new KeyRange(indexId, key, range.high())
        : new KeyRange(indexId, range.low(), KeyRange.prefix(indexId, key).high());
  }
}
