package tidemark.cache;

import java.util.UUID;
import tidemark.api.History;
import tidemark.home.LogView;
import tidemark.home.ResultStore;

/**
 * All that a node has learned since it last joined the log. A rejoin replaces it whole.
 *
 * @param recoveredTs where the node joined; it labels nothing lower
 */
record Holdings(History history, long recoveredTs, LogView log, ResultStore results) {
  boolean isIn(UUID otherHistory) {
    return history.id().equals(otherHistory);
  }

  void dropEverything() {
    results.clear();
  }
}
