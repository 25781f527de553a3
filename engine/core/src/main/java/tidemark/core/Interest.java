package tidemark.core;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/** Whether anyone still wants a piece of work that several may share. Any thread may use it. */
public final class Interest {
  private final ArrayDeque<BooleanSupplier> parties = new ArrayDeque<>(1);

  public Interest(BooleanSupplier first) {
    parties.add(first);
  }

  /** False if all have left, so that the work may have stopped and must be started anew. */
  public synchronized boolean tryJoin(BooleanSupplier isWanted) {
    return isWanted() && parties.add(isWanted);
  }

  /** Once false, it stays so. */
  public synchronized boolean isWanted() {
    while (!parties.isEmpty() && !parties.getFirst().getAsBoolean()) {
      parties.removeFirst();
    }
    return !parties.isEmpty();
  }
}
