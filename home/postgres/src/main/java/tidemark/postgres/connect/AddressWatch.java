package tidemark.postgres.connect;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.PgStatement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * Finds where a URL's name or address leads now, which only a new connection shows. One thread uses
 * it.
 */
final class AddressWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AddressWatch.class);
  private static final String CANCELLED = "57014";
  private static final int CANCEL_AFTER_MILLIS = 50;
  private static final int SLEEP_MILLIS = 750;

  /** A server that is short of connections may be busy, and gets this many times as long. */
  private static final int PATIENCE_IF_FULL = 2;

  /** Each refusal leaves an error in PostgreSQL's log. */
  private static final long AFTER_REFUSAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final PostgresUrl url;

  /** To the server that last let us in. */
  private @Nullable Link last;

  /** The last that this process has recorded. */
  private @Nullable PrimaryRecord seated;

  private long seatDueNanos;

  AddressWatch(PostgresUrl url) {
    seatDueNanos = url.machine().nowNanos();
    this.url = url;
  }

  void dial() {
    try {
      Link link = Link.open(url);
      close();
      last = link;
      url.primaryChoice().connections.onReached(link.primary());
    } catch (SQLException e) {
      LOG.debug("Cannot reach {}", url, e);
      url.primaryChoice().connections.onReached("");
      boolean isFull = String.valueOf(e.getSQLState()).startsWith("53");
      int patience = isFull ? PATIENCE_IF_FULL : 1;
      if (HostWatch.isRefusal(e)
          && last != null
          && !last.primary().isEmpty()
          && missesCancel(last, patience)
          && missesCancel(last, patience)) {
        LOG.warn("{} now leads to another server, which says: {}", url, Link.describe(e));
        // The verdict on a busy server may be wrong, so a new connection may lead there again.
        if (!isFull) {
          url.primaryChoice().connections.bar(last.primary(), url.machine().nowNanos());
        }
        url.primaryChoice().connections.onLeft(last.primary());
        close();
      }
    }
  }

  /** Does a chore at the URL's only host, if that is a standby, as a second home's is. */
  void onLoneStandby(HostWatch.Chore chore) throws SQLException {
    if (last != null && last.isOnStandby()) {
      chore.run(last);
    } else if (url.primaryChoice().isLoneStandby()) {
      try (Link link = Link.openUnguarded(url, url.hosts().getFirst())) {
        chore.run(link);
        link.hangUp();
      }
    }
  }

  /** Once for each seat, so that nodes which spell a host differently do not take turns. */
  void recordSeat() {
    Link link = last;
    PrimaryChoice choice = url.primaryChoice();
    Host host = link == null ? null : link.host().orElse(null);
    if (link == null || host == null) {
      return;
    }
    try {
      if (choice.isUnwatched(url)) {
        link.report(host);
      }
      PrimaryRecord used = choice.seat();
      if (used == null
          || !used.server().equals(link.primary())
          || !choice.allows(host)
          || choice.witness.isAwaited()) {
        return;
      }
      PrimaryRecord held = PrimaryRecord.read(link);
      boolean isCurrent =
          used.equals(seated)
              && held != null
              && held.record() != null
              && held.server().equals(used.server());
      if (!isCurrent
          && url.machine().nowNanos() - seatDueNanos >= 0
          && PrimaryRecord.hasPlace(link)) {
        PrimaryRecord.record(link, url, used);
        seated = used;
        if (choice.isUnwatched(url)) {
          link.report(host);
        }
      }
    } catch (SQLException e) {
      LOG.debug("Cannot record that {} is the primary", host, e);
      if (HostWatch.isRefusal(e) && !Link.LOCKED.equals(e.getSQLState())) {
        seatDueNanos = url.machine().nowNanos() + AFTER_REFUSAL_NANOS;
      }
    }
  }

  /**
   * A server that refuses a login does not say which it is. But a cancel needs no login, and goes
   * to the address, so it arrives only if that still leads to the link's server.
   */
  private boolean missesCancel(Link link, int patience) {
    try (Statement statement = link.jdbc().createStatement()) {
      statement.unwrap(PgStatement.class).setQueryTimeoutMs((long) patience * CANCEL_AFTER_MILLIS);
      statement.execute("SELECT pg_sleep(" + patience * SLEEP_MILLIS / 1e3 + ")");
      return true;
    } catch (SQLException e) {
      if (!CANCELLED.equals(e.getSQLState())) {
        close();
      }
      return false;
    }
  }

  @Override
  public void close() {
    if (last != null) {
      try (Link link = last) {
        link.hangUp();
      } catch (SQLException e) {
        LOG.debug("Cannot hang up on {}", url, e);
      }
      last = null;
    }
  }
}
