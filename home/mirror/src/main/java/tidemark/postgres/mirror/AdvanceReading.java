package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Judgements;
import tidemark.postgres.catalog.KeptEntries;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.connect.Link;

/**
 * A follower's connection to PostgreSQL, with the catalog read. When the follower comes to lead, it
 * reads only what has changed. If nothing has, it knows the catalog of the commits that it has to
 * catch up with. Any thread may use it. See journal/a-follower-that-is-ready.md.
 */
final class AdvanceReading {
  private static final Logger LOG = LoggerFactory.getLogger(AdvanceReading.class);

  /** It keeps a follower's readings under about half a percent of one of PostgreSQL's cores. */
  private static final int REST_PER_READING = 200;

  private static final long LEAST_REST_NANOS = 2 * Scheduler.SECONDS;
  private static final long MOST_REST_NANOS = 60 * Scheduler.SECONDS;

  /** A reading that is under way may hang on its connection. */
  private static final long HANDOVER_PATIENCE_MILLIS = 500;

  /**
   * What a new leader gets.
   *
   * @param position a place in the WAL that follows a reading with this fingerprint
   * @param isFit whether the server lacked nothing at the last reading
   */
  record Ready(
      Link link, CatalogReader reader, Fingerprint fingerprint, long position, boolean isFit) {}

  private final MirrorSettings settings;

  /** It guards every change of the fields below. */
  private final Lock lock = new ReentrantLock();

  private volatile @Nullable Ready ready;
  private long dueNanos;

  AdvanceReading(MirrorSettings settings) {
    this.settings = settings;
  }

  /** Connects, or shows that the connection lives, and reads the catalog if that is due. */
  void renew() {
    lock.lock();
    try {
      Ready last = ready;
      ready = last == null ? begin() : renewed(last);
    } catch (SQLException e) {
      // The leader meets the same trouble, and reports it.
      LOG.debug("Cannot read the catalog in advance", e);
      end();
    } catch (RuntimeException e) {
      end();
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private Ready begin() throws SQLException {
    Link link = Link.open(settings.url());
    try {
      CatalogReader reader = new CatalogReader(link, settings.filter(), /* sealed= */ null);
      ServerCatalog server = reader.read();
      // This loads the code that a leader runs next.
      var _ =
          Translation.catalog(
              server, new Judgements().on(server), List.of(), List.of(), 0, 1, new KeptEntries());
      dueNanos = nowNanos();
      return new Ready(
          link, reader, server.fingerprint(), Following.serverPosition(link), /* isFit= */ false);
    } catch (SQLException | RuntimeException e) {
      link.close();
      throw e;
    }
  }

  private Ready renewed(Ready last) throws SQLException {
    var _ = Slot.of(last.link).state();
    long startNanos = nowNanos();
    if (startNanos - dueNanos < 0) {
      return last;
    }
    boolean isFit = Requirements.toFollow(last.link).isEmpty();
    Fingerprint found = last.reader.read().fingerprint();
    long restNanos = REST_PER_READING * (nowNanos() - startNanos);
    dueNanos = nowNanos() + Math.clamp(restNanos, LEAST_REST_NANOS, MOST_REST_NANOS);
    long position =
        found.equals(last.fingerprint) ? last.position : Following.serverPosition(last.link);
    return new Ready(last.link, last.reader, found, position, isFit);
  }

  private long nowNanos() {
    return settings.url().machine().nowNanos();
  }

  boolean isReady() {
    return ready != null;
  }

  /** Null if there is none. The caller has to close its link. */
  @Nullable Ready take() throws InterruptedException {
    if (!lock.tryLock(HANDOVER_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)) {
      return null;
    }
    try {
      Ready taken = ready;
      ready = null;
      return taken;
    } finally {
      lock.unlock();
    }
  }

  void end() {
    lock.lock();
    try {
      Ready last = ready;
      ready = null;
      if (last != null) {
        last.link.close();
      }
    } finally {
      lock.unlock();
    }
  }
}
