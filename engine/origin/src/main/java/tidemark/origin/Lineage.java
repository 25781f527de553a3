package tidemark.origin;

import java.util.List;
import java.util.function.Consumer;

/** Which log a cache's rows are from, as its disk must note that and later have it checked. */
public interface Lineage {
  Epochs epochs();

  /** If home's log has all of these, it has everything that the cache holds now. */
  List<LogMark> marks();

  /**
   * Asks home about the {@link #marks} of an earlier time. The verdict is false if they are too old
   * to tell. If home's log lacks one, this lineage ends and there is no verdict.
   */
  void check(List<LogMark> marks, Consumer<Boolean> verdict);
}
