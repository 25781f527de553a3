package tidemark.builtin.database.commit;

import java.util.ArrayList;
import java.util.List;
import tidemark.builtin.database.txn.Request;
import tidemark.builtin.database.txn.Stage;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;

/**
 * Takes the running of small transactions off the sequencer when they arrive faster than one at a
 * time. Helpers run them on the newest durable snapshot. The sequencer then only checks that what
 * they read is unchanged, and runs again those for which it is not.
 */
final class Speculator {
  /** Fewer than this are run sooner in the sequencer than by way of another thread. */
  private static final int FEWEST = 3;

  private static final int PER_HELPER = 16;

  /** Decides the parts, on the sequencer's thread. */
  interface Decider {
    boolean isOver();

    /** Runs a part on top of every commit so far. */
    void runFirst(Request request);

    /** Takes an attempt that proved too large, or whose reads still hold. */
    void settleFirst(SmallRun attempt);
  }

  private final Decider decider;
  private final Pipeline pipeline;
  private final Environment environment;
  private final StoreLimits limits;
  private List<Request> arrivals = new ArrayList<>();
  private int helpersBusy;

  Speculator(Decider decider, Pipeline pipeline, Environment environment, StoreLimits limits) {
    this.decider = decider;
    this.pipeline = pipeline;
    this.environment = environment;
    this.limits = limits;
  }

  /** Takes the first part of a transaction. It waits for the others that are already queued. */
  void submit(Request request) {
    request.enter(Stage.SPECULATING);
    if (arrivals.isEmpty()) {
      environment.sequencer().execute(this::dispatch);
    }
    arrivals.add(request);
  }

  private void dispatch() {
    List<Request> requests = arrivals;
    arrivals = new ArrayList<>();
    if (decider.isOver()) {
      return;
    }
    if (requests.size() < FEWEST && helpersBusy == 0) {
      requests.forEach(decider::runFirst);
      return;
    }
    for (int i = 0; i < requests.size(); i += PER_HELPER) {
      List<Request> share = requests.subList(i, Math.min(requests.size(), i + PER_HELPER));
      View view = pipeline.view().retain();
      helpersBusy++;
      environment.speculators().execute(() -> speculate(share, view));
    }
  }

  private void speculate(List<Request> requests, View view) {
    List<SmallRun> attempts = new ArrayList<>(requests.size());
    for (Request request : requests) {
      SmallTransaction small = new SmallTransaction(view.plans(), limits, environment.nanos());
      small.checkedTs = view.closedTs();
      attempts.add(SmallRun.run(request, small, view, view.layers(), pipeline.sequences()));
    }
    view.release();
    environment.sequencer().execute(() -> settle(attempts, view.plans().catalog().version()));
  }

  private void settle(List<SmallRun> attempts, long catalogVersion) {
    helpersBusy--;
    if (decider.isOver()) {
      return;
    }

    for (SmallRun attempt : attempts) {
      // A statement that failed has not said what it read, so its error cannot be checked.
      if (!attempt.isComplete()
          || (attempt.execution().error() == null
              && catalogVersion == pipeline.plans().catalog().version()
              && attempt.small().check(pipeline))) {
        decider.settleFirst(attempt);
      } else {
        decider.runFirst(attempt.request());
      }
    }
  }
}
