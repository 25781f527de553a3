package tidemark.gateway.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an {@link Exchange} is doing on its own account. It takes no message meanwhile. */
final class InternalTasks {
  enum Kind {
    QUERY,
    LOOK,
    CANCEL_REQUEST,
    /** It waits for the site to have heard one. */
    OBJECTION,
    /** It waits for the site to say which rows a write must not have changed. */
    RECHECK,
    /** It waits for the mirror to say whether a write's rows have changed. */
    PROOF,
    /** It is finding out what a transaction has done, or has done so far. */
    VERDICT
  }

  private final List<Kind> underWay = new ArrayList<>(2);
  private @Nullable Runnable afterwards;

  void begin(Kind kind) {
    underWay.add(kind);
  }

  void end(Kind kind) {
    if (!underWay.remove(kind)) {
      throw new IllegalStateException("no task of the kind " + kind);
    }
    Runnable next = afterwards;
    if (underWay.isEmpty() && next != null) {
      afterwards = null;
      next.run();
    }
  }

  boolean has(Kind kind) {
    return underWay.contains(kind);
  }

  boolean isEmpty() {
    return underWay.isEmpty();
  }

  /** Runs a task once there are none, which may be now. */
  void afterAll(Runnable next) {
    if (underWay.isEmpty()) {
      next.run();
    } else {
      afterwards = next;
    }
  }
}
