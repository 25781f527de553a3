package tidemark.session.requests;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;
import tidemark.sql.ResultRows;

/** The rows of a result that are still to be sent. It holds one page of them at a time. */
public final class UnsentRows {
  private static final byte[] NONE = {};

  private final @Nullable LaterRows later;
  private final String tag;
  private long count;

  /** Null once any row has been taken, or if more pages follow. */
  private @Nullable ResultRows whole;

  private ByteReader page;

  /** The tag and the count are those of its CommandComplete. A SELECT counts the rows it sends. */
  public UnsentRows(ResultRows first, @Nullable LaterRows later, String tag, long count) {
    this.later = later;
    this.tag = tag;
    this.count = count;
    whole = later == null ? first : null;
    page = new ByteReader(first.bytes());
  }

  /** Answers one Execute, no faster than the client takes the rows. */
  public Step send(RowFormat format, long maxRows) {
    return new Step() {
      private long sent;

      @Override
      public boolean writeTo(Output out) {
        if (whole != null && whole.count() <= maxRows && format.writeIfSmall(whole, out)) {
          sent = whole.count();
          close();
        }
        for (ByteReader row; sent < maxRows && (row = next()) != null; sent++) {
          if (out.size() >= CHUNK_BYTES) {
            return false;
          }
          format.writeRow(row, out);
        }
        if (sent == maxRows) {
          out.signal('s');
        } else if (isOver()) {
          out.commandComplete(tag, tag.equals("SELECT") ? sent : count);
          count = Math.min(count, 0);
          close();
        }
        return sent == maxRows || isOver();
      }
    };
  }

  /** A reader that stands at the next row. Null if there is none, or none yet. */
  public @Nullable ByteReader next() {
    whole = null;
    while (page.remaining() == 0) {
      ResultRows rows = later == null || later.isOver() ? null : later.next();
      if (rows == null) {
        return null;
      }
      page = new ByteReader(rows.bytes());
    }
    return page;
  }

  public boolean isOver() {
    return page.remaining() == 0 && (later == null || later.isOver());
  }

  /** Lets go of the rows, and stops the query if it is still running. */
  public void close() {
    whole = null;
    page = new ByteReader(NONE);
    if (later != null) {
      later.close();
    }
  }

  public long heldBytes() {
    return page.array().length;
  }
}
