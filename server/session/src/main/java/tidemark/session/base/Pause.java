package tidemark.session.base;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Whether an operator has announced a stop of PostgreSQL. A session then waits before it begins
 * anything there. Each event loop has its own.
 */
public final class Pause {
  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private boolean isOn;

  public boolean isOn() {
    return isOn;
  }

  public void set(boolean on) {
    isOn = on;
    if (!on) {
      List<Runnable> due = List.copyOf(waiting);
      waiting.clear();
      due.forEach(Runnable::run);
    }
  }

  public void wakeAtEnd(Runnable session) {
    waiting.add(session);
  }

  public void forget(Runnable session) {
    waiting.remove(session);
  }
}
