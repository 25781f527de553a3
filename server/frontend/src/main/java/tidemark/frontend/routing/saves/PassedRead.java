package tidemark.frontend.routing.saves;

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
    if (!(mark.subject() instanceof Mark.Row marked)
        || mark.table().id() != selection.target().id()
        || mark.read().answeredNanos() - sentNanos > 0) {
      return false;
    }
    boolean exists = mark.missed().exists();
    return (!exists || selection.givesAll(mark.missed().columns()))
        && (selection.hasSought(marked.key(), exists, rows)
            || (row != null && selection.keeps(row)));
  }
}
