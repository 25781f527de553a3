package tidemark.gateway.lending;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import tidemark.core.Scheduler;
import tidemark.pgclient.connection.ServerConnection;

/** Keeps a connection for a moment for a session that may come back to ask for its new id. */
public final class Reservations {

  /** How long a session is likely to come back for what it left on its connection. */
  private static final long RETURN_NANOS = Scheduler.SECONDS;

  private final IntSupplier poolSize;

  /** By role, how many more connections may be kept. */
  private final Map<String, Integer> left = new HashMap<>();

  Reservations(IntSupplier poolSize) {
    this.poolSize = poolSize;
  }

  /**
   * Its session has come back for what an earlier transaction left. Each such call earns its role
   * two reservations, so a role that seldom asks keeps few connections from others.
   */
  public void onSequencesRead(ServerConnection connection) {
    connection.reservedNanos = 0;
    left.merge(
        connection.login.user(), 2, (had, more) -> Math.min(had + more, 2 * poolSize.getAsInt()));
  }

  /** For one that has just been given back, and had advanced a sequence. */
  void maybeReserve(ServerConnection connection) {
    if (left.containsKey(connection.login.user())) {
      left.computeIfPresent(connection.login.user(), (_, had) -> had > 1 ? had - 1 : null);
      connection.reservedNanos = connection.releasedNanos + RETURN_NANOS;
    }
  }
}
