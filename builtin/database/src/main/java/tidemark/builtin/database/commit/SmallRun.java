package tidemark.builtin.database.commit;

import java.util.List;
import tidemark.builtin.database.txn.PartRun;
import tidemark.builtin.database.txn.Request;
import tidemark.origin.Write;
import tidemark.store.rows.Layer;
import tidemark.store.rows.View;
import tidemark.store.state.Sequences;

/**
 * A run of a part on the chance that it is small.
 *
 * @param isComplete false if it proved too large, and needs a worker
 */
record SmallRun(Request request, SmallTransaction small, PartRun execution, boolean isComplete) {
  static SmallRun run(
      Request request, SmallTransaction small, View view, List<Layer> layers, Sequences sequences) {
    PartRun execution = new PartRun(request, small.transaction, view, layers, sequences, small);
    boolean isComplete = request.write.bytes() <= Write.SMALL_BYTES && execution.run();
    return new SmallRun(request, small, execution, isComplete);
  }
}
