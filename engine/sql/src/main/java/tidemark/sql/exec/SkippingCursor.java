package tidemark.sql.exec;

import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;

/**
 * Reads the range that spans a list of values, and jumps over long runs of rows between two of
 * them. It still gives some such rows, which the scan's conditions discard.
 */
final class SkippingCursor implements RowCursor {
  /** A jump costs about as much as reading this many rows. */
  private static final int ROWS_PER_LOOK = 16;

  private final RowSource source;
  private final Function<RowCursor, byte[]> keyOf;
  private final Access.Span span;
  private final KeyRange range;
  private final boolean descending;
  private RowCursor rows;
  private int count;

  SkippingCursor(
      RowSource source,
      Function<RowCursor, byte[]> keyOf,
      Access.Span span,
      KeyRange range,
      boolean descending) {
    this.source = source;
    this.keyOf = keyOf;
    this.span = span;
    this.range = range;
    this.descending = descending;
    rows = source.scan(range, descending);
  }

  @Override
  public boolean next() {
    if (!rows.next()) {
      return false;
    }
    if (++count % ROWS_PER_LOOK != 0) {
      return true;
    }
    @Nullable Object[] columns =
        Keys.decode(keyOf.apply(rows)).subList(0, span.position() + 1).toArray();
    int found = span.values().search(Objects.requireNonNull(columns[span.position()]));
    if (found >= 0) {
      return true;
    }
    // The range ends at values of the list, so there is one on each side of this row.
    columns[span.position()] = span.values().get(descending ? ~found - 1 : ~found);
    KeyRange target = KeyRange.prefix(range.indexId(), Keys.of(columns));
    KeyRange rest =
        descending
            ? new KeyRange(range.indexId(), range.low(), target.high())
            : new KeyRange(range.indexId(), target.low(), range.high());
    RowCursor passed = rows;
    rows = source.scan(rest, descending);
    passed.close();
    return rows.next();
  }

  @Override
  public byte[] array() {
    return rows.array();
  }

  @Override
  public int offset() {
    return rows.offset();
  }

  @Override
  public int length() {
    return rows.length();
  }

  @Override
  public byte @Nullable [] key() {
    return rows.key();
  }

  @Override
  public void close() {
    rows.close();
  }
}
