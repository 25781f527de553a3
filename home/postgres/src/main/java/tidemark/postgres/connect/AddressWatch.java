package tidemark.postgres.connect;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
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

  /** The run and the host for which this process has recorded the {@link Seat}. */
  private String seated = "";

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
      url.primaryChoice().onReached(link.primary(), url.machine().nowNanos());
    } catch (SQLException e) {
      LOG.debug("Cannot reach {}", url, e);
      url.primaryChoice().onReached("", url.machine().nowNanos());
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
          url.primaryChoice().bar(last.primary(), url.machine().nowNanos());
        }
        url.primaryChoice().onLeft(last.primary());
        close();
      }
    }
  }

  /** A link to the URL's only host, if that is a standby, as a second home's is. */
  Optional<Link> loneStandby() {
    return Optional.ofNullable(last).filter(Link::isOnStandby);
  }

  /** Once for each run and host, so that nodes which spell a host differently do not take turns. */
  void recordSeat() {
    Link link = last;
    Host host = link == null ? null : url.primaryChoice().hostOf(link.primary()).orElse(null);
    if (link == null || host == null) {
      return;
    }
    try {
      Seat seat = Seat.read(link);
      url.primaryChoice().onSeat(host, seat);
      boolean isCurrent =
          seated.equals(link.primary() + host) && seat.server().equals(link.primary());
      if (!isCurrent && url.machine().nowNanos() - seatDueNanos >= 0 && Seat.hasPlace(link)) {
        Seat.record(link, host, url.primaryChoice().adoptionAt(host));
        seated = link.primary() + host;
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
