package tidemark.gateway.lending;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.passwords.ConnectionLimit;

/** Why PostgreSQL has lately given the pool no connection, and so when it is worth asking again. */
final class ConnectBackoff {

  /** For so long, a server or a limit that had no room is taken to have none. */
  private static final long FULL_NANOS = 2 * Scheduler.SECONDS;

  /** The other gateways keep no idle connections until after the next try. */
  private static final long ASKING_NANOS = FULL_NANOS + Scheduler.SECONDS;

  /** By when another gateway that was asked for room has made some. */
  private static final long HANDOVER_NANOS = 300 * Scheduler.MILLIS;

  private static final long REMEMBERED_NANOS = 60 * Scheduler.SECONDS;
  private static final long REDIAL_NANOS = 100 * Scheduler.MILLIS;

  /**
   * A server that has just come back gets one call at a time for so long, with pauses. A hundred
   * new processes would keep the mirror from its first seal until the sites' proofs had run out.
   */
  private static final long EASING_NANOS = 1_600 * Scheduler.MILLIS;

  private final LongSupplier clock;

  /** When each last refused a connection. */
  private final Map<ConnectionLimit, Long> limitsMet = new HashMap<>();

  private @Nullable String outage;
  private long nextDialNanos;
  private long answeredNanos;
  private long easingUntilNanos;
  private long askingUntilNanos;
  private long owesRoomUntilNanos;

  ConnectBackoff(LongSupplier clock) {
    this.clock = clock;
  }

  boolean isDialDue() {
    return clock.getAsLong() >= nextDialNanos;
  }

  /** Whether a server that has just come back is to be spared a call that can wait. */
  boolean isEasing(int callsUnderWay) {
    long nowNanos = clock.getAsLong();
    return nowNanos < easingUntilNanos
        && (callsUnderWay > 0 || nowNanos < answeredNanos + REDIAL_NANOS);
  }

  /** Why the last call found no primary; null once one has answered. */
  @Nullable String outage() {
    return outage;
  }

  void onNoPrimary(String cause) {
    outage = cause;
    nextDialNanos = clock.getAsLong() + REDIAL_NANOS;
  }

  void onPrimaryAnswered() {
    answeredNanos = clock.getAsLong();
    if (outage != null) {
      easingUntilNanos = answeredNanos + EASING_NANOS;
    }
    outage = null;
  }

  void onServerFull() {
    nextDialNanos = clock.getAsLong() + FULL_NANOS;
    owesRoomUntilNanos = nextDialNanos;
  }

  /** The server is full, and it has no connection there but other gateways may. */
  void awaitHandover() {
    nextDialNanos = clock.getAsLong() + HANDOVER_NANOS;
  }

  /** True once for each time that it has just found the server full. It leaves that room alone. */
  boolean tryToGiveRoom() {
    long nowNanos = clock.getAsLong();
    if (nowNanos >= owesRoomUntilNanos) {
      return false;
    }
    owesRoomUntilNanos = nowNanos;
    nextDialNanos = nowNanos + FULL_NANOS;
    return true;
  }

  /** Says whether that is news. */
  boolean onLimitMet(ConnectionLimit limit) {
    return limitsMet.put(limit, clock.getAsLong()) == null;
  }

  boolean remembers(ConnectionLimit limit) {
    return limitsMet.containsKey(limit);
  }

  /** The limit, if any, that has just refused such a login a connection. */
  @Nullable ConnectionLimit limitOn(PostgresLogin login) {
    if (limitsMet.isEmpty()) {
      return null;
    }
    long oldestNanos = clock.getAsLong() - FULL_NANOS;
    return Stream.of(ConnectionLimit.ofRole(login), ConnectionLimit.ofDatabase(login))
        .filter(limit -> limitsMet.getOrDefault(limit, oldestNanos) > oldestNanos)
        .findFirst()
        .orElse(null);
  }

  /** The room that a session has given up is tried at once, whatever PostgreSQL last said. */
  void onRoomMadeBy(PostgresLogin login) {
    long nowNanos = clock.getAsLong();
    nextDialNanos = nowNanos;
    limitsMet.replaceAll(
        (limit, metNanos) -> limit.counts(login) ? nowNanos - FULL_NANOS : metNanos);
  }

  void askOthersForRoom() {
    askingUntilNanos = clock.getAsLong() + ASKING_NANOS;
  }

  boolean isAskingOthers() {
    return clock.getAsLong() < askingUntilNanos;
  }

  void forgetOld() {
    limitsMet.values().removeIf(metNanos -> clock.getAsLong() - metNanos > REMEMBERED_NANOS);
  }
}
