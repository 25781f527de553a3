package tidemark.store.commit;

import java.util.ArrayList;
import java.util.List;
import tidemark.store.rows.View;
import tidemark.store.txn.Request;

/**
 * Takes the running of small transactions off the sequencer when they arrive faster than one at a
 * time. Helpers run them on the newest durable snapshot. The sequencer then only checks that what
 * they read is unchanged, and runs again those for which it is not.
 */
final class Speculator {
  /** Fewer than this are run sooner in the sequencer than by way of another thread. */
  private static final int FEWEST = 3;

  private static final int PER_HELPER = 16;

  private final Tenure tenure;
  private List<Request> arrivals = new ArrayList<>();
  private int helpersBusy;

  Speculator(Tenure tenure) {
    this.tenure = tenure;
  }

  /** Takes the first part of a transaction. It waits for the others that are already queued. */
  void submit(Request request) {
    if (arrivals.isEmpty()) {
      tenure.environment().sequencer().execute(this::dispatch);
    }
    arrivals.add(request);
  }

  private void dispatch() {
    List<Request> requests = arrivals;
    arrivals = new ArrayList<>();
    if (tenure.isOver()) {
      return;
    }
    if (requests.size() < FEWEST && helpersBusy == 0) {
      requests.forEach(request -> tenure.runSmall(request, null));
      return;
    }
    for (int i = 0; i < requests.size(); i += PER_HELPER) {
      List<Request> share = requests.subList(i, Math.min(requests.size(), i + PER_HELPER));
      View view = tenure.pipeline().view().retain();
      helpersBusy++;
      tenure.environment().speculators().execute(() -> speculate(share, view));
    }
  }

  private void speculate(List<Request> requests, View view) {
    List<Attempt> attempts = new ArrayList<>(requests.size());
    for (Request request : requests) {
      SmallTransaction small = new SmallTransaction(view.plans(), tenure.limits());
      small.checkedTs = view.closedTs();
      attempts.add(Attempt.run(request, small, view, view.layers(), tenure.pipeline().sequences()));
    }
    view.release();
    tenure
        .environment()
        .sequencer()
        .execute(() -> settle(attempts, view.plans().catalog().version()));
  }

  private void settle(List<Attempt> attempts, long catalogVersion) {
    helpersBusy--;
    if (tenure.isOver()) {
      return;
    }
    Pipeline pipeline = tenure.pipeline();
    for (Attempt attempt : attempts) {
      // A statement that failed has not said what it read, so its error cannot be checked.
      if (!attempt.isComplete()
          || (attempt.execution().error() == null
              && catalogVersion == pipeline.plans().catalog().version()
              && attempt.small().check(pipeline))) {
        tenure.settle(attempt, null);
      } else {
        tenure.runSmall(attempt.request(), null);
      }
    }
  }
}
