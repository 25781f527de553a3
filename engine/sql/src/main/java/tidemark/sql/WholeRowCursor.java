package tidemark.sql;

import org.jspecify.annotations.Nullable;

/** A cursor over rows that each have an array to themselves. */
public abstract class WholeRowCursor implements RowCursor {
  private static final byte[] NO_ROW = new byte[0];

  private byte[] row = NO_ROW;

  /** A cursor over one row, or over none. */
  public static RowCursor of(byte @Nullable [] only) {
    return new WholeRowCursor() {
      private byte @Nullable [] left = only;

      @Override
      protected byte @Nullable [] nextRow() {
        byte[] next = left;
        left = null;
        return next;
      }
    };
  }

  /** Gives null after the last row. */
  protected abstract byte @Nullable [] nextRow();

  @Override
  public final boolean next() {
    byte[] next = nextRow();
    row = next == null ? NO_ROW : next;
    return next != null;
  }

  @Override
  public final byte[] array() {
    return row;
  }

  @Override
  public final int offset() {
    return 0;
  }

  @Override
  public final int length() {
    return row.length;
  }
}
