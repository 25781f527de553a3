package tidemark.session.saves;

import org.jspecify.annotations.Nullable;
import tidemark.sql.imprint.Selection;

/**
 * A query that PostgreSQL has answered, so that it has whatever earlier reads had missed.
 *
 * @param rows how many it has given
 */
record PassedRead(Selection selection, long rows, long sentNanos, long answeredNanos)
    implements Reread {
  @Override
  public boolean shows(Mark mark, byte @Nullable [] row) {
    byte[] key = mark.key();
    if (key == null
        || mark.table().oid() != selection.target().oid()
        || mark.read().answeredNanos() - sentNanos > 0) {
      return false;
    }
    boolean exists = mark.missed().exists();
    return (!exists || selection.givesAll(mark.missedAndShown()))
        && (selection.hasSought(key, exists, rows)
            || (row != null
                && mark.table().id() == selection.target().id()
                && selection.keeps(row, rows)));
  }
}
