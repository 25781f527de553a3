package tidemark.gateway.lending;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.gateway.lending.Pool.Borrower;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.passwords.Authentication;
import tidemark.pgclient.passwords.ConnectionLimit;

/** Gets a borrower a new connection, and decides what becomes of it if PostgreSQL gives none. */
final class ConnectAttempts {

  private final Pool pool;
  private final ConnectionStates stock;

  ConnectAttempts(Pool pool, ConnectionStates stock) {
    this.pool = pool;
    this.stock = stock;
  }

  /** A migration may have altered a type that its routines have compiled. */
  void vet(ServerConnection connection, Borrower borrower, Runnable replace) {
    stock.vetted.add(connection);
    pool.watchOf(connection)
        .look(
            look -> {
              stock.vetted.remove(connection);
              if (look == null
                  || !connection.isOpen()
                  || connection.isRetired
                  || connection.residue().hasOwnRoutines(look.graph())) {
                pool.lastValues.saveAndLeave(connection, replace);
              } else {
                onReady(connection, borrower);
              }
            });
  }

  /**
   * @param whenThereIsRoom runs its task once the new connection will not be one too many
   */
  void dial(Borrower borrower, Consumer<Runnable> whenThereIsRoom) {
    ConnectionStates.Call call =
        new ConnectionStates.Call(
            pool.start(WaitQueue.Line.of(borrower)), pool.queue.sinceNanos(borrower));
    pool.queue.remove(borrower);
    stock.dialling.put(borrower, call);
    pool.scheduler.schedule(WaitQueue.MAX_WAIT_NANOS, () -> maybeGiveUp(borrower, call));
    whenThereIsRoom.accept(() -> connect(borrower));
  }

  /** While other writes end, a write waits for as long as it would have in the queue. */
  private void maybeGiveUp(Borrower borrower, ConnectionStates.Call call) {
    if (!call.equals(stock.dialling.get(borrower))) {
      return;
    }
    if (borrower.need() == Note.Need.WRITE
        && borrower.outlook() == WaitQueue.Outlook.MOVING
        && pool.scheduler.nowNanos() - call.sinceNanos() < WaitQueue.MAX_TURN_NANOS) {
      pool.scheduler.schedule(Scheduler.SECONDS / 4, () -> maybeGiveUp(borrower, call));
    } else {
      borrower.refuse(Pool.notSent("PostgreSQL is slow to take a connection"));
    }
  }

  private void connect(Borrower borrower) {
    PostgresLogin own = borrower.opening().login();
    PostgresLogin login = Objects.requireNonNullElse(pool.external.newestFor(own), own);
    List<Authentication> exchanges = new ArrayList<>(1);
    pool.dialler.dialWith(
        login,
        borrower.state().startsWith,
        exchanges::add,
        Reply.of(
            connection -> {
              pool.backoff.onPrimaryAnswered();
              onReady(connection, borrower);
              pool.stock.onConnected.run();
            },
            error -> {
              if (!exchanges.isEmpty() && exchanges.getLast().hasExpired(error)) {
                pool.external.onExpired(login, pool.scheduler.nowNanos());
              }
              ConnectionLimit limit = exchanges.isEmpty() ? null : exchanges.getLast().limitMet;
              if (error.state().startsWith("57")) {
                onNoPrimary(borrower, error);
                return;
              }
              pool.backoff.onPrimaryAnswered();
              if (limit != null && (limit.isOfRole() || !pool.isMirrored(login))) {
                // To the pool, the mirrored database is as good as the whole server.

                onLimitMet(borrower, limit, error);
              } else {
                onDialFailed(borrower, login, error);
              }
            }));
  }

  private void onReady(ServerConnection connection, Borrower borrower) {
    if (stopsDialling(borrower)) {
      pool.lend(connection, borrower);
      pool.serveSoon();
    } else {
      pool.giveBack(connection, false);
    }
  }

  private long sinceNanos(Borrower caller) {
    ConnectionStates.Call call = stock.dialling.get(caller);
    return call == null ? 0 : call.sinceNanos();
  }

  private boolean stopsDialling(Borrower borrower) {
    boolean isWaiting = stock.dialling.containsKey(borrower);
    pool.withdraw(borrower);
    return isWaiting;
  }

  /** Statements wait through a restart or a switchover, and keep their places. */
  private void onNoPrimary(Borrower borrower, SqlException error) {
    long sinceNanos = sinceNanos(borrower);
    if (stopsDialling(borrower)) {
      pool.queue.putBack(borrower, sinceNanos);
    }
    pool.backoff.onNoPrimary(error.getMessage());
    pool.onGone();
  }

  /** Whether other gateways may have the room that it lacks. They are asked to give that up. */
  private boolean asksOthersForRoom() {
    pool.backoff.askOthersForRoom();
    return !pool.quota.isAlone();
  }

  private void onDialFailed(Borrower borrower, PostgresLogin login, SqlException error) {
    boolean hasExpired = error.state().startsWith("28") && pool.external.has(login);
    if (hasExpired) {
      pool.external.onRefused(login);
    }
    boolean isFull = error.state().equals(ConnectionLimit.TOO_MANY_CONNECTIONS);
    long sinceNanos = sinceNanos(borrower);
    if (stopsDialling(borrower)) {
      if (hasExpired || (isFull && !(stock.lent.isEmpty() && stock.idle.isEmpty()))) {
        // The pool makes do with the tokens and connections that it has.
        pool.queue.add(borrower, pool.scheduler.nowNanos() - WaitQueue.MAX_WAIT_NANOS / 2);
      } else if (isFull && asksOthersForRoom()) {
        pool.queue.putBack(borrower, sinceNanos);
      } else {
        borrower.refuse(error);
      }
    }
    if (isFull) {
      pool.complain("PostgreSQL has no connection to spare: " + error.getMessage());
      pool.backoff.onServerFull();
      if (stock.lent.isEmpty() && stock.idle.isEmpty() && !pool.quota.isAlone()) {
        pool.backoff.awaitHandover();
      }
    }
    pool.onGone();
  }

  private void onLimitMet(Borrower borrower, ConnectionLimit limit, SqlException error) {
    pool.complain("PostgreSQL has no connection to spare: " + error.getMessage());
    if (pool.backoff.onLimitMet(limit)) {
      pool.queue.all().stream()
          .filter(each -> limit.counts(each.opening().login()))
          .forEach(Borrower::changeLine);
    }
    long sinceNanos = sinceNanos(borrower);
    if (stopsDialling(borrower)) {
      if (stock.connectedLogins().anyMatch(limit::counts)) {
        pool.queue.add(borrower, pool.scheduler.nowNanos() - WaitQueue.MAX_WAIT_NANOS / 2);
        borrower.changeLine();
      } else if (asksOthersForRoom()) {
        pool.queue.putBack(borrower, sinceNanos);
        borrower.changeLine();
      } else {
        borrower.refuse(error);
      }
    }
    pool.onGone();
  }
}
