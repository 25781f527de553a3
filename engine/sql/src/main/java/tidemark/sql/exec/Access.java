package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Like;
import tidemark.core.SqlType;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Restriction.Kind;

/**
 * A way into a table: an index, values for its leading columns, and bounds on the one after them.
 */
public final class Access {
  /** These stand for every table that has no statistics. */
  private static final double TABLE_ROWS = 1e6;

  private static final double ROWS_PER_VALUE = 100;
  private static final double OF_COMMON_VALUE = 5;
  private static final double KEPT_BY_FURTHER_COLUMN = 0.2;
  private static final double KEPT_BY_BOUND = 0.3;
  private static final byte PAST_ALL = (byte) 0xFF;

  /** Lists on several columns multiply. Past this many ranges, a later list is read as one span. */
  private static final long MAX_COMBINATIONS = 1000;

  /** Takes a range. */
  public interface RangeSink {
    /** False if no more are wanted. */
    boolean accept(KeyRange range);
  }

  private final Table table;
  private final Index index;
  private final List<Integer> keyColumns;
  private final Restriction[] fixed;
  private final Expr[] fixedValues;
  private final @Nullable Restriction lower;
  private final @Nullable Restriction upper;
  private final @Nullable Restriction prefix;
  private final boolean hasLists;

  /** The position of the second list, or past the last fixed column if there is none. */
  private final int secondList;

  /** The most that an index can make of these restrictions. */
  public Access(Table table, Index index, List<Restriction> restrictions) {
    this.table = table;
    this.index = index;
    keyColumns = table.keyColumns(index);
    List<Restriction> leading = new ArrayList<>();
    for (int i = 0; i < keyColumns.size(); i++) {
      Restriction equal = find(restrictions, i, Kind.EQUAL, Kind.IS_NULL, Kind.IN);
      if (equal == null) {
        break;
      }
      leading.add(equal);
    }
    fixed = leading.toArray(Restriction[]::new);
    fixedValues = leading.stream().map(Restriction::value).toArray(Expr[]::new);
    int[] lists =
        IntStream.range(0, fixed.length).filter(i -> fixed[i].kind() == Kind.IN).toArray();
    hasLists = lists.length > 0;
    secondList = lists.length > 1 ? lists[1] : Integer.MAX_VALUE;
    int next = fixed.length;
    lower = find(restrictions, next, Kind.ABOVE, Kind.AT_LEAST);
    Restriction below = find(restrictions, next, Kind.BELOW, Kind.AT_MOST);
    prefix = lower == null && below == null ? find(restrictions, next, Kind.PREFIX) : null;
    upper =
        lower == null && below == null && prefix == null
            ? find(restrictions, next, Kind.NOT_NULL)
            : below;
  }

  public Index index() {
    return index;
  }

  public List<Integer> keyColumns() {
    return keyColumns;
  }

  public List<Restriction> restrictions() {
    List<Restriction> used = new ArrayList<>(Arrays.asList(fixed));
    used.addAll(Arrays.asList(lower, upper, prefix));
    used.removeIf(Objects::isNull);
    return used;
  }

  /** The restrictions that every row of its ranges meets. */
  public List<Restriction> settled() {
    return restrictions().stream().limit(secondList).filter(Restriction::exact).toList();
  }

  /** Whether each range is one whole primary key. */
  public boolean isLookUp() {
    return fixed.length == keyColumns.size() && index.equals(table.primaryKey());
  }

  /** A guess at the rows in each range, for a table that has no statistics. */
  public double guessRowsPerRange() {
    double factor = 1;
    boolean unique = index.unique() && fixed.length >= index.columns().size();
    for (Restriction each : fixed) {
      unique &= each.kind() != Kind.IS_NULL;
      if (each.kind() == Kind.IS_NULL || each.value().type() == SqlType.BOOLEAN) {
        factor *= OF_COMMON_VALUE;
      }
    }
    if (unique) {
      return factor;
    }
    double rows =
        fixed.length == 0
            ? TABLE_ROWS
            : ROWS_PER_VALUE * Math.pow(KEPT_BY_FURTHER_COLUMN, fixed.length - 1);
    int bounds = prefix != null ? 2 : (lower != null ? 1 : 0) + (hasUpperValue() ? 1 : 0);
    return factor * (1 + rows * Math.pow(KEPT_BY_BOUND, bounds));
  }

  private boolean hasUpperValue() {
    return upper != null && upper.kind() != Kind.NOT_NULL;
  }

  /** By how many leading terms of an order its rows come sorted, read forwards or backwards. */
  public int gives(List<ColumnOrder> order, boolean descending) {
    int next = 0;
    int given = 0;
    boolean isBounded = lower != null || upper != null || prefix != null;
    for (ColumnOrder term : order) {
      while (next < fixed.length && fixed[next].kind() != Kind.IN) {
        next++;
      }
      int position = positionOf(term.column());
      boolean isFixed = position >= 0 && position < fixed.length;
      boolean nullsAgree =
          term.nullsFirst() == descending
              || table.columns().get(term.column()).notNull()
              || isFixed
              || (isBounded && position == fixed.length);
      if (!(isFixed && fixed[position].kind() != Kind.IN)
          && (position != next++ || term.descending() != descending || !nullsAgree)) {
        break;
      }
      given++;
    }
    return given;
  }

  /** Where the key has a column's own value, or -1. */
  private int positionOf(int column) {
    int position = keyColumns.lastIndexOf(column);
    return position >= index.columns().size() ? position : index.positionOf(column);
  }

  /** A term of {@code ORDER BY} that is a column of the table. */
  public record ColumnOrder(int column, boolean descending, boolean nullsFirst) {}

  /** Gives the ranges in key order or its reverse, leaving out those that can hold no key. */
  public boolean forEachRange(Run run, boolean descending, RangeSink sink) {
    return forEachRange(run, descending, span(run), sink);
  }

  boolean forEachRange(Run run, boolean descending, @Nullable Span span, RangeSink sink) {
    return forEachRange(run, descending, span, new Object[fixed.length], 0, sink);
  }

  /** A list whose values get no ranges of their own, but one from the least to the greatest. */
  record Span(int position, ValueSet values) {}

  /** Null unless the lists of this call have too many combinations. */
  @Nullable Span span(Run run) {
    long combinations = 1;
    for (int i = 0; secondList < fixed.length && i < fixed.length; i++) {
      if (fixed[i].kind() == Kind.IN && fixedValues[i].eval(run) instanceof ValueSet set) {
        if (combinations > 1 && set.size() > 1 && combinations * set.size() > MAX_COMBINATIONS) {
          return new Span(i, set);
        }
        combinations *= set.size();
      }
    }
    return null;
  }

  public boolean hasOneRange() {
    return !hasLists;
  }

  /** The range of an access that {@link #hasOneRange}, or null if it can hold no key. */
  @Nullable KeyRange onlyRange(Run run) {
    return range(Expr.evalAll(fixedValues, run), run);
  }

  private boolean forEachRange(
      Run run,
      boolean descending,
      @Nullable Span span,
      @Nullable Object[] values,
      int position,
      RangeSink sink) {
    if (span != null && position == span.position) {
      run.visitRow();
      KeyRange range = spanned(span, values, run);
      return range == null || sink.accept(range);
    }
    if (position == fixed.length) {
      run.visitRow();
      KeyRange range = range(values, run);
      return range == null || sink.accept(range);
    }
    Object value = fixed[position].value().eval(run);
    if (!(value instanceof ValueSet set)) {
      values[position] = value;
      return forEachRange(run, descending, span, values, position + 1, sink);
    }
    for (int i = 0; i < set.size(); i++) {
      values[position] = set.get(descending ? set.size() - 1 - i : i);
      if (!forEachRange(run, descending, span, values, position + 1, sink)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable KeyRange spanned(Span span, @Nullable Object[] values, Run run) {
    ByteWriter key = run.key;
    if (!startKey(key, values, span.position)) {
      return null;
    }
    int shared = key.size();
    byte[] from = bound(key, span.values.get(0), false);
    key.clear();
    byte[] to = bound(key.raw(from, 0, shared), span.values.get(span.values.size() - 1), true);
    return new KeyRange(index.id(), from, to);
  }

  /** Writes the leading columns of a key. False if no key can start so. */
  private boolean startKey(ByteWriter key, @Nullable Object[] values, int count) {
    key.clear();
    for (int i = 0; i < count; i++) {
      if (values[i] == null && fixed[i].kind() != Kind.IS_NULL) {
        return false;
      }
      Keys.append(key, values[i]);
    }
    return true;
  }

  private @Nullable KeyRange range(@Nullable Object[] values, Run run) {
    // A subquery in a bound would use the key buffer too, so these come first.
    Object low = lower == null ? null : lower.value().eval(run);
    Object high = upper == null ? null : upper.value().eval(run);
    Object pattern = prefix == null ? null : prefix.value().eval(run);
    if ((lower != null && low == null)
        || (hasUpperValue() && high == null)
        || (prefix != null && pattern == null)) {
      return null;
    }
    ByteWriter key = run.key;
    if (!startKey(key, values, values.length)) {
      return null;
    }
    if (pattern instanceof Like like) {
      Keys.appendTextPrefix(key, like.prefix());
    }
    if (lower == null && upper == null) {
      return KeyRange.prefix(index.id(), key.toBytes());
    }
    int shared = key.size();
    byte[] from = lower == null ? key.toBytes() : bound(key, low, lower.kind() == Kind.ABOVE);
    key.clear();
    // With no upper bound the range ends at null, which sorts last and meets no comparison.
    byte[] to =
        bound(key.raw(from, 0, shared), high, upper != null && upper.kind() == Kind.AT_MOST);
    return Arrays.compareUnsigned(from, to) < 0 ? new KeyRange(index.id(), from, to) : null;
  }

  /** The position just before all keys that go on with a value, or just after them. */
  private static byte[] bound(ByteWriter key, @Nullable Object value, boolean after) {
    Keys.append(key, value);
    return (after ? key.int8(PAST_ALL) : key).toBytes();
  }

  private @Nullable Restriction find(
      List<Restriction> restrictions, int position, Kind... preferred) {
    int column = position < keyColumns.size() ? keyColumns.get(position) : -1;
    for (Kind kind : preferred) {
      for (Restriction restriction : restrictions) {
        if (restriction.column() == column
            && restriction.kind() == kind
            && restriction.form().equals(index.form(position))) {
          return restriction;
        }
      }
    }
    return null;
  }
}
