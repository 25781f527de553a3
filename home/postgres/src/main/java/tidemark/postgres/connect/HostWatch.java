package tidemark.postgres.connect;

import java.security.cert.CertificateException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reign;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * Keeps a URL's {@link PrimaryChoice} current, over a connection to each of its hosts if it has
 * several, and by a new one every second.
 */
public final class HostWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostWatch.class);

  /** For this long after a promotion, a statement could still be passed to the old primary. */
  private static final Duration STANDBY_PERIOD = Duration.ofMillis(20);

  private static final Duration PERIOD = Duration.ofMillis(250);

  /** For this long after an address has moved, its old server may still be used. */
  private static final Duration REDIAL_PERIOD = Duration.ofSeconds(1);

  private static final Duration FIRST_LOOK = Duration.ofSeconds(3);

  private static final String LOOK =
      """
      SELECT %s,
        EXISTS (SELECT FROM pg_replication_slots WHERE (SELECT NOT pg_is_in_recovery())
          AND %s),
        CASE WHEN NOT pg_is_in_recovery() THEN (%s) END
      """
          .formatted(PrimaryRecord.TIMELINE, ClusterName.IS_SLOT, PrimaryRecord.NEAREST_COMMENT);

  private static final String DENIED = "42501";

  private static final Duration CHORE_PERIOD = Duration.ofSeconds(1);

  /** Brief work on one standby, between two looks. */
  public interface Chore {
    void run(Link standby) throws SQLException;
  }

  /** A standby has the timeline 0. */
  private record Look(long timeline, boolean hasSlot, @Nullable String seat) {}

  /** Only a home node leaves its mark on the primary. */
  private enum Purpose {
    LOOK,
    SERVE
  }

  private final PostgresUrl url;
  private final Purpose purpose;
  private final ScheduledExecutorService threads;
  private final AtomicInteger unseen;

  /** The run of a server to which the newest connection to each host has led. */
  private final Map<Host, String> newest = new ConcurrentHashMap<>();

  private final CompletableFuture<Boolean> hasDialled = new CompletableFuture<>();
  private final CompletableFuture<Boolean> allSeen = new CompletableFuture<>();

  /** One that changes nothing. */
  public HostWatch(PostgresUrl url) {
    this(url, () -> _ -> {}, Purpose.LOOK);
  }

  /** A home node's, which keeps the primary's {@link PrimaryRecord} current. */
  public HostWatch(PostgresUrl url, Supplier<Chore> chores) {
    this(url, chores, Purpose.SERVE);
  }

  /** Returns once it has asked every host, so that an old primary is not used even at first. */
  private HostWatch(PostgresUrl url, Supplier<Chore> chores, Purpose purpose) {
    this.url = url;
    this.purpose = purpose;
    List<Host> hosts = url.hosts().size() > 1 ? url.hosts() : List.of();
    unseen = new AtomicInteger(hosts.size());
    // One is left for timeouts.
    threads = url.machine().newThreads("postgres-watch", 2 * hosts.size() + 2);
    if (purpose == Purpose.SERVE) {
      url.primaryChoice().serve(url);
    }
    url.primaryChoice().beginFirstLooks();
    hosts.forEach(host -> threads.execute(() -> watch(host, chores.get())));
    hosts.forEach(host -> threads.execute(() -> trace(host)));
    try {
      url.machine().await(allSeen, hosts.isEmpty() ? Duration.ZERO : FIRST_LOOK);
      url.primaryChoice().endFirstLooks();
      threads.execute(() -> redial(chores.get()));
      url.machine().await(hasDialled, REDIAL_PERIOD);
    } catch (InterruptedException e) {
      close();
      throw new IllegalStateException(e);
    }
  }

  private void redial(Chore chore) {
    try (AddressWatch address = new AddressWatch(url)) {
      while (true) {
        address.dial();
        hasDialled.complete(true);
        if (purpose == Purpose.SERVE) {
          address.recordSeat();
          try {
            address.onLoneStandby(chore);
          } catch (SQLException e) {
            LOG.debug("Cannot tidy {}", url, e);
          }
        }
        url.machine().sleep(REDIAL_PERIOD);
      }
    } catch (InterruptedException _) {
      // The watch is closed.
    }
  }

  /** Lets the watch of a host know when its own connection is to the wrong server. */
  private void trace(Host host) {
    try {
      while (true) {
        url.machine().sleep(REDIAL_PERIOD);
        try (Link link = Link.openUnguarded(url, host)) {
          newest.put(host, link.serverStart());
          link.hangUp();
        } catch (SQLException e) {
          LOG.debug("Cannot reach {}", host, e);
        }
      }
    } catch (InterruptedException _) {
      // The watch is closed.
    }
  }

  private void watch(Host host, Chore chore) {
    long choreNanos = url.machine().nowNanos();
    boolean isFirst = true;
    boolean isLost = false;
    Standby standby = new Standby(url.machine(), threads);
    url.primaryChoice().watchWith(standby);
    try {
      while (true) {
        boolean isLetIn = false;
        boolean wasStandby = false;
        try (Link link = Link.openUnguarded(url, host)) {
          isLetIn = true;
          long system = system(link);
          String server = link.serverStart();
          newest.put(host, server);
          boolean isNew = true;
          // The name of a host that has been replaced may come to stand for another server.
          for (boolean isWorthKeeping = true; isWorthKeeping; isFirst = false) {
            standby.beginLook();
            Look look =
                link.one(
                    LOOK,
                    row -> new Look(row.getLong(1), row.getBoolean(2), row.getString(3)),
                    url.cluster().publication());
            if (isLost) {
              isLost = false;
              LOG.info("Watching {} again", host);
            }
            long timeline = look.timeline;
            if (timeline != 0) {
              url.primaryChoice().onPrimary(host, primary(look, server, system));
            } else if (isNew) {
              // A server never goes back to being a standby while a connection lasts.
              url.primaryChoice().onLook(host, PrimaryChoice.Role.STANDBY);
              url.primaryChoice().connections.onStandbyDialled(host);
            }
            isNew = false;
            wasStandby = timeline == 0;
            standby.endLook(timeline == 0);
            noteLook(isFirst);
            if (timeline == 0 && url.machine().nowNanos() - choreNanos > CHORE_PERIOD.toNanos()) {
              choreNanos = url.machine().nowNanos();
              attempt(chore, link, host);
            }
            standby.rest(timeline == 0 ? STANDBY_PERIOD : PERIOD);
            isWorthKeeping =
                server.equals(newest.get(host))
                    && (timeline == 0 || url.primaryChoice().allows(host));
            if (!isWorthKeeping && timeline == 0) {
              // Or else a primary at its address would pass for this standby, promoted.
              url.primaryChoice().onLook(host, null);
            }
          }
          standby.endLook(false);
        } catch (SQLException e) {
          if (!isLost) {
            isLost = true;
            LOG.warn("Cannot watch {} for a failover: {}", host, Link.describe(e));
          }
          if (isLetIn ? DENIED.equals(e.getSQLState()) : isRefusal(e)) {
            url.primaryChoice().onRefused(host, Link.describe(e));
          } else {
            url.primaryChoice().onLook(host, null);
            if (wasStandby) {
              // A lost connection does not show that it is down, so replies wait for a new one.
              continue;
            }
          }
          standby.endLook(false);
          noteLook(isFirst);
          isFirst = false;
        }
        url.machine().sleep(PERIOD);
      }
    } catch (InterruptedException _) {
      standby.endLook(false);
    }
  }

  private Primary primary(Look look, String server, long system) {
    Reign reign = new Reign(system, look.timeline);
    PrimaryRecord seat = PrimaryRecord.parse(look.seat, reign);
    // A command chooses only among the hosts that it is given.
    boolean isBinding =
        seat != null && (purpose == Purpose.SERVE || url.listed(seat.host()).isPresent());
    return new Primary(server, reign, look.hasSlot, isBinding ? seat : null);
  }

  /** Whether it is the word of a server that is neither starting nor stopping, or of its TLS. */
  public static boolean isRefusal(SQLException failure) {
    String state = failure.getSQLState();
    // The driver gives 08004 if it lacks the password that is asked for, or is refused TLS.
    // It gives 99999 for a fault of its own, such as an interrupted dial.
    return state != null
        && (state.equals("08004")
            || !state.matches("08...|57...|99999")
            || isAboutCertificate(failure));
  }

  /** The driver gives these the state of a lost connection, and a wrong name no cause. */
  private static boolean isAboutCertificate(@Nullable Throwable failure) {
    if (failure == null) {
      return false;
    }
    String message = String.valueOf(failure.getMessage());
    return failure instanceof CertificateException
        || message.contains("hostnameverifier")
        || message.contains("Received fatal alert")
        || isAboutCertificate(failure.getCause());
  }

  private static void attempt(Chore chore, Link link, Host host) {
    try {
      chore.run(link);
    } catch (SQLException e) {
      LOG.debug("Cannot tidy {}", host, e);
    }
  }

  /** Where a role may not ask, all hosts are taken to be of one system. */
  static long system(Link link) throws SQLException {
    return link.one(
            "SELECT has_function_privilege('pg_control_system()', 'EXECUTE')",
            row -> row.getBoolean(1))
        ? link.one("SELECT system_identifier FROM pg_control_system()", row -> row.getLong(1))
        : 0;
  }

  private void noteLook(boolean isFirst) {
    if (isFirst && unseen.decrementAndGet() == 0) {
      allSeen.complete(true);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
