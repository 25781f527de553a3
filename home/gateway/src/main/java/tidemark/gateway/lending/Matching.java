package tidemark.gateway.lending;

import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.lending.Pool.Borrower;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.session.Residue;
import tidemark.pgclient.session.SessionState;

/** Finds the connection that a borrower could have: an idle one, a new one, or one to replace. */
public final class Matching {
  static final int MAX_DIALLING = 8;

  private final Pool pool;
  private final ConnectionStates stock;

  Matching(Pool pool, ConnectionStates stock) {
    this.pool = pool;
    this.stock = stock;
  }

  /** Whether a borrower needs a connection that is lent, whatever room the pool has. */
  public boolean holdsBack(Borrower borrower) {
    PostgresLogin login = borrower.opening().login();
    return pool.lockWaits.holdsBack(borrower.topic())
        || isBeyondOthersShare(login)
        || (pool.external.newestFor(login) == null
            && mayYetGetOne(borrower)
            && freeFor(borrower) == null)
        || (pool.backoff.limitOn(login) != null
            && spareFor(login) == null
            && freeFor(borrower) == null);
  }

  /** For a login whose tokens have all expired. Others may keep theirs for good. */
  private boolean mayYetGetOne(Borrower borrower) {
    PostgresLogin login = borrower.opening().login();
    long nowNanos = pool.scheduler.nowNanos();
    Stream<PostgresLogin> soonFree =
        Stream.concat(
            stock.dialling.keySet().stream().map(each -> each.opening().login()),
            stock.connections().stream()
                .filter(each -> !each.isTooOldFor(borrower.state()))
                .filter(
                    each ->
                        stock.idle.contains(each)
                            ? each.reservedNanos > nowNanos
                            : !stock.pinned.contains(each))
                .map(each -> each.login));
    return pool.external.expectsToken(login, nowNanos)
        || soonFree.anyMatch(each -> pool.external.areAlike(each, login));
  }

  boolean isBeyondOthersShare(PostgresLogin login) {
    return !pool.isMirrored(login) && haveOthersTheirShare();
  }

  /** Other databases leave half of the pool to the mirrored one. */
  private boolean haveOthersTheirShare() {
    long pins = stock.pinned.count(each -> !pool.isMirrored(each.login));
    return stock.busyLogins().filter(login -> !pool.isMirrored(login)).count()
        >= pool.quota.besides((int) pins) + Math.max(1L, pool.quota.size() / 2);
  }

  private boolean canDial() {
    return stock.hasRoom() && stock.dialling.size() < MAX_DIALLING && mayDial();
  }

  boolean canDialFor(PostgresLogin login) {
    return canDial()
        && pool.external.newestFor(login) != null
        && pool.backoff.limitOn(login) == null
        && !makesDo(login);
  }

  /** Whether a login has to wait for the connections that it has, if it has any. */
  private boolean makesDo(PostgresLogin login) {
    return pool.backoff.isEasing(stock.dialling.size())
        && stock.connectedLogins().anyMatch(each -> pool.external.areAlike(each, login));
  }

  boolean mayDial() {
    return pool.backoff.isDialDue() && (pool.backoff.outage() == null || stock.dialling.isEmpty());
  }

  /** The session's last connection, or else the one that is least likely to be missed. */
  @Nullable ServerConnection freeFor(Borrower borrower) {
    return freeFor(borrower, /* mayDial= */ true);
  }

  @Nullable ServerConnection freeFor(Borrower borrower, boolean mayDial) {
    if (borrower.state().isArriving) {
      return null; // The login triggers have to run after it has come.
    }
    Note.Open opening = borrower.opening();
    for (ServerConnection each : stock.idle) {
      if (each.isLastOf(borrower.state().session)
          && mayServe(each, borrower, mayDial)
          && !each.residue().isBetterLeftBy(borrower.state())) {
        return each;
      }
    }
    int bestPossible = Residue.bestFitFor(borrower.state()) + 1;
    ServerConnection best = null;
    int bestFit = -1;
    for (ServerConnection each : stock.idle) {
      if (bestFit == bestPossible) {
        break;
      }
      if (mayServe(each, borrower, mayDial)) {
        int fit = each.residue == null ? 0 : each.residue.fitFor(borrower.state());
        boolean isMissed = isMissed(each);
        fit =
            fit < 0 || (isMissed && mayDial && !each.isIrreplaceable && canDialFor(opening.login()))
                ? -1
                : isMissed ? 0 : fit + 1;
        if (fit > bestFit && each.reservedNanos <= pool.scheduler.nowNanos()) {
          best = each;
          bestFit = fit;
        }
      }
    }
    return best;
  }

  private boolean mayServe(ServerConnection idle, Borrower borrower, boolean mayDial) {
    SessionState state = borrower.state();
    return (idle.isLastOf(state.session) || (!idle.isPrivate() && idle.suits(state)))
        && (idle.residue == null || !state.needsNewConnection)
        && pool.external.areAlike(idle.login, borrower.opening().login())
        && !idle.isTooOldFor(state)
        && (!idle.hasOldDefinitions || !mayDial || cannotDoWithout(idle, borrower));
  }

  private boolean cannotDoWithout(ServerConnection outdated, Borrower borrower) {
    PostgresLogin login = borrower.opening().login();
    return outdated.isIrreplaceable
        || (outdated.isLastOf(borrower.state().session)
            && (outdated.isPrivate() || isMissed(outdated)))
        || (pool.external.newestFor(login) == null
            && stock.connections().stream()
                .filter(
                    it -> !it.hasOldDefinitions && !it.isPrivate() && !stock.pinned.contains(it))
                .noneMatch(it -> pool.external.areAlike(it.login, login)));
  }

  /** Whether its session would lose currval() with it, which nothing can restore. */
  static boolean isMissed(ServerConnection connection) {
    return connection.residue != null && connection.residue.hasSequences();
  }

  /**
   * A session that may have hidden state ends once it misses its connection. So a borrower first
   * waits out the reservations that it has found, which last a second at most.
   */
  boolean isWorthSparing(ServerConnection spare, long waitingSinceNanos) {
    long nowNanos = pool.scheduler.nowNanos();
    return spare.residue != null
        && spare.residue.hasUnreadNames
        && stock.idle.stream()
            .anyMatch(it -> it.reservedNanos > nowNanos && it.releasedNanos <= waitingSinceNanos);
  }

  @Nullable ServerConnection spareFor(PostgresLogin login) {
    return stock
        .idleUnder(pool.backoff.limitOn(login))
        .filter(each -> each.reservedNanos <= pool.scheduler.nowNanos())
        .min(
            Comparator.comparing(
                each -> each.isPrivate() || each.isIrreplaceable || pool.external.has(each.login)))
        .orElse(null);
  }
}
