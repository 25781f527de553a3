package tidemark.gateway.lending;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.gateway.catalog.CatalogWatches;
import tidemark.gateway.lending.Pool.Borrower;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.passwords.ConnectionLimit;
import tidemark.pgclient.session.FixedAtLogin;
import tidemark.pgclient.session.Residue;
import tidemark.postgres.admin.Restores;

/** Closes the connections that are outdated or long idle, or whose room others need. */
public final class Retirement {
  private static final long MAX_IDLE_NANOS = 60 * Scheduler.SECONDS;

  /** A private connection may have something that its session would lose with it. */
  private static final long MAX_PRIVATE_IDLE_NANOS = 3_600 * Scheduler.SECONDS;

  private final Pool pool;
  private final ConnectionStates stock;
  private final Matching matching;
  private final LongAdder endedPins;

  Retirement(Pool pool, ConnectionStates stock, Matching matching, Metrics metrics) {
    this.pool = pool;
    this.stock = stock;
    this.matching = matching;
    endedPins =
        metrics.counter(
            "tidemark_pool_pins_ended_total", "Pinned sessions that were ended to make room");
  }

  /** Ends a pinned session if a borrower has waited long for the room that such ones take. */
  void maybeMakeRoom(Borrower borrower) {
    PostgresLogin login = borrower.opening().login();
    ConnectionLimit limit = pool.backoff.limitOn(login);
    boolean lacksShare = limit == null && matching.isBeyondOthersShare(login);
    boolean lacksRoom =
        lacksShare
            || pool.queue.isCrowdedOut(borrower)
            || (!matching.canDialFor(login) && matching.spareFor(login) == null);
    // The room that an ended session leaves is of no use until a connection can be made in it.
    if (!lacksRoom
        || pool.backoff.outage() != null
        || pool.quota.mayGrow()
        || stock.dialling.size() >= Matching.MAX_DIALLING
        || pool.lockWaits.holdsBack(borrower.topic())
        || (limit == null && !lacksShare && matching.holdsBack(borrower))) {
      return;
    }
    Predicate<PostgresLogin> isRival =
        lacksShare ? each -> !pool.isMirrored(each) : countedBy(limit);
    long pins = stock.pinned.count(each -> isRival.test(each.login));
    long shared = stock.connectedLogins().filter(isRival).count() - pins;
    long beyondSize = limit == null && matching.mayDial() ? pool.quota.besides((int) pins) : 0;
    if (Pins.isDue(
        pool.scheduler.nowNanos() - pool.queue.sinceNanos(borrower), pins - beyondSize, shared)) {
      endPinOf(isRival);
    }
  }

  private static Predicate<PostgresLogin> countedBy(@Nullable ConnectionLimit limit) {
    return login -> limit == null || limit.counts(login);
  }

  /** Ends a pinned session to make room under a limit, or in the server if that is null. */
  public boolean endPinUnder(@Nullable ConnectionLimit limit) {
    return endPinOf(countedBy(limit));
  }

  private boolean endPinOf(Predicate<PostgresLogin> isRival) {
    if (!stock.pinned.endLongestIdle(each -> isRival.test(each.login))) {
      return false;
    }
    endedPins.increment();
    pool.complain(
        "Ending idle sessions that are pinned by code which home cannot read, since others need"
            + " their connections. `tidemark postgres check` lists the routines, for --stateless");
    return true;
  }

  /** One with old definitions is no stand-in for another. */
  private boolean isLastOfItsLogin(ServerConnection connection) {
    Predicate<PostgresLogin> isAlike = each -> pool.external.areAlike(each, connection.login);
    long outdatedOthers =
        stock.connections().stream()
            .filter(it -> it.hasOldDefinitions && !connection.hasOldDefinitions)
            .filter(it -> isAlike.test(it.login))
            .count();
    return stock.connectedLogins().filter(isAlike).count() - outdatedOthers <= 1;
  }

  /** Has a login's connections closed as soon as they are free. */
  public void retire(PostgresLogin login) {
    Predicate<ServerConnection> isAlike = it -> pool.external.areAlike(it.login, login);
    stock.connections().stream().filter(isAlike).forEach(this::retire);
  }

  /**
   * The same, but for those that its open sessions could not get again.
   *
   * @param newest that of its new connections; null if PostgreSQL makes none
   */
  public void renew(PostgresLogin login, @Nullable FixedAtLogin newest) {
    for (ServerConnection each : stock.connections()) {
      if (pool.external.areAlike(each.login, login)) {
        each.isIrreplaceable =
            each.fixedAtLogin != null && (newest == null || !newest.canReplace(each.fixedAtLogin));
        if (!each.isIrreplaceable && !each.isPrivate()) {
          retire(each);
        }
      }
    }
  }

  private void retire(ServerConnection connection) {
    connection.isRetired = true;
    if (stock.idle.contains(connection)) {
      pool.closeIdle(connection);
    }
  }

  /** Keeps from new sessions all that was planned or compiled under these roles' old rights. */
  public void onRolesAltered(Set<String> roles) {
    for (ServerConnection each : stock.connections()) {
      Residue residue = each.residue;
      if (residue != null && (roles.contains(each.login.user()) || residue.mayBeOfSuperuser())) {
        outdate(each, residue);
      }
    }
  }

  private void outdate(ServerConnection connection, Residue residue) {
    residue.outdate();
    connection.statements.doubtShared();
    // Its session may yet ask for currval().
    residue.isPrivate |= residue.hasSequences();
    if (!residue.isPrivate) {
      retire(connection);
    }
  }

  /**
   * A few ordinary commands look the same, so open sessions keep what they could not get again.
   *
   * @param afterNanos the edit was made after this
   */
  public void onHandEdit(long afterNanos) {
    for (ServerConnection each : stock.connections()) {
      if (each.residue != null) {
        if (!each.hasOldDefinitions) {
          each.hasOldDefinitions = true;
          each.currentUntilNanos = Math.max(each.madeNanos, afterNanos);
        }
        if (!each.isIrreplaceable && !pool.external.has(each.login)) {
          outdate(each, each.residue);
        }
      }
    }
  }

  /**
   * Gives up those that {@link #onHandEdit} has spared, if a new session could come to use them.
   */
  public void onAdmitted(PostgresLogin login, FixedAtLogin newest, boolean hasKnownToken) {
    for (ServerConnection each : stock.connections()) {
      if (each.hasOldDefinitions
          && !each.isPrivate()
          && pool.external.areAlike(each.login, login)
          && (each.fixedAtLogin == null || newest.canReplace(each.fixedAtLogin))) {
        each.isIrreplaceable = false;
        if (!hasKnownToken) {
          outdate(each, each.residue());
        }
      }
    }
  }

  /** Gives up an idle connection if it has one, for something that had no room. */
  public boolean spareOne(@Nullable ConnectionLimit limit) {
    Optional<ServerConnection> spare = stock.idleUnder(limit).findFirst();
    spare.ifPresent(pool::closeIdle);
    return spare.isPresent();
  }

  /** Ends every connection, which tells the sessions that have one. */
  public void closeAll() {
    List.copyOf(stock.lent.keySet()).forEach(ServerConnection::evictUser);
    List.copyOf(stock.idle).forEach(pool::closeIdle);
  }

  /** A busy gateway has none idle to give up, so it gives a third of the others as they end. */
  void maybeGiveRoom() {
    if (pool.quota.isAnotherTurnedAway() && stock.lent.size() > 1 && pool.backoff.tryToGiveRoom()) {
      stock.lent.keySet().stream()
          .filter(each -> !stock.pinned.contains(each) && isDispensable(each))
          .toList()
          .reversed()
          .stream()
          .limit(Math.ceilDiv(stock.lent.size(), 3))
          .forEach(this::retire);
    }
  }

  /** An idle connection that no session needs, if there is one. */
  @Nullable ServerConnection leastMissed() {
    return stock.idle.stream()
        .filter(it -> isDispensable(it) && !it.isIrreplaceable)
        .filter(it -> it.reservedNanos <= pool.scheduler.nowNanos())
        .min(Comparator.comparing(Matching::isMissed))
        .orElse(null);
  }

  private boolean isDispensable(ServerConnection connection) {
    return !connection.isPrivate() && !pool.external.has(connection.login);
  }

  void closeUnneeded() {
    long nowNanos = pool.scheduler.nowNanos();
    for (ServerConnection each :
        stock.idle.stream().sorted(Comparator.comparing(Matching::isMissed)).toList()) {
      boolean isSurplus =
          stock.idle.size() + stock.lent.size() > pool.quota.size() + stock.beyondSize()
              && (!each.isPrivate() || !(pool.quota.isAlone() || pool.quota.mayGrow()))
              && nowNanos - each.reservedNanos > 0;
      if (isSurplus || nowNanos - each.releasedNanos > maxIdleNanos(each)) {
        pool.closeIdle(each);
      }
    }
  }

  /** Closing them would end a restore that is only pausing, and has hidden state there. */
  Set<Integer> idleRestores(long nowNanos) {
    return Stream.concat(stock.idle.stream(), stock.pinned.idle())
        .filter(each -> nowNanos - each.releasedNanos > Restores.MAX_IDLE_NANOS)
        .filter(each -> Restores.APPLICATION_NAME.equals(each.reported.get("application_name")))
        .map(ServerConnection::pid)
        .collect(Collectors.toUnmodifiableSet());
  }

  private long maxIdleNanos(ServerConnection connection) {
    if (pool.quota.isAnotherTurnedAway() && isDispensable(connection)) {
      return 0;
    }
    if (!pool.isMirrored(connection.login)) {
      return CatalogWatches.OTHERS_IDLE_NANOS;
    }
    if (pool.external.has(connection.login) && isLastOfItsLogin(connection)) {
      // Its sessions' tokens may have expired, and then no other can be made.
      return Long.MAX_VALUE;
    }
    return connection.isPrivate() || connection.isIrreplaceable
        ? MAX_PRIVATE_IDLE_NANOS
        : MAX_IDLE_NANOS;
  }
}
