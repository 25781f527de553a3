package tidemark.sql.exec;

import tidemark.core.KeyRange;
import tidemark.sql.Errors;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;

/** The source of expressions that read no table, and run on a thread which others wait for. */
public final class BriefWork implements RowSource {
  private final long maxBytes;
  private long spentBytes;

  /** Allows a few milliseconds' worth. */
  public BriefWork() {
    this(512 << 10);
  }

  /** It fails with 54000 once its functions have gone through more than so many bytes. */
  public BriefWork(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void startAfresh() {
    spentBytes = 0;
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    return Run.NO_ROWS.scan(range, descending);
  }

  @Override
  public void checkpoint() {
    spentBytes += Run.BYTES_PER_CHECKPOINT;
    if (spentBytes > maxBytes) {
      throw Errors.limit("statement computes on more than %d KB".formatted(maxBytes >> 10));
    }
  }
}
