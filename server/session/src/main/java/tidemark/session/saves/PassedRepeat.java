package tidemark.session.saves;

import org.jspecify.annotations.Nullable;

/**
 * A query that PostgreSQL has answered, and that the site may have answered before.
 *
 * @param question as {@link Extent#question} would have been
 */
record PassedRepeat(Object question, long sentNanos, long answeredNanos) implements Reread {
  @Override
  public boolean shows(Mark mark, byte @Nullable [] row) {
    return mark.endsWithRepeat()
        && mark.read().answeredNanos() - sentNanos <= 0
        && question.equals(mark.read().question());
  }
}
