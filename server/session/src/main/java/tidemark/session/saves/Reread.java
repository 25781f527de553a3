package tidemark.session.saves;

import org.jspecify.annotations.Nullable;

/** A read of a session's, as far as it can free a row that an earlier one got wrong. */
sealed interface Reread permits SiteRead, PassedRead, PassedRepeat, ShownRows {
  long answeredNanos();

  /**
   * Whether it has shown the client what the marked read had missed. It errs towards false.
   *
   * @param row the marked row as the log last had it; null if that is not known
   */
  boolean shows(Mark mark, byte @Nullable [] row);
}
