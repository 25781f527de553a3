package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.StatisticsReader.Counted;
import tidemark.postgres.catalog.StatisticsReader.Sampled;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Surveyed;
import tidemark.sql.catalog.TableStatistics;
import tidemark.sql.catalog.TableStatistics.Spread;

/**
 * Keeps up with what changes in PostgreSQL while its catalog does not: the tables' statistics, and
 * the rules of time zones. It belongs to the sealer's thread, and reads on another.
 *
 * <p>Sites drop a table's plans and results when its statistics change. So they keep the old ones
 * until a figure has moved so far that a plan might.
 */
public final class Survey {
  private static final Logger LOG = LoggerFactory.getLogger(Survey.class);
  private static final long PERIOD_NANOS = 15 * Scheduler.SECONDS;
  private static final long GLANCE_PERIOD_NANOS = 60 * Scheduler.SECONDS;

  /** A server that has just started is left to catch up before all its zones are compared. */
  private static final long SETTLING_NANOS = 5 * Scheduler.SECONDS;

  private final PostgresUrl url;
  private final AtomicBoolean hasNews = new AtomicBoolean();
  private volatile Map<Long, Counted> counted = Map.of();

  /** The catalog that was last informed. */
  private volatile Catalog published = Catalog.EMPTY;

  /** What that was made from; none once its statistics may no longer do. */
  private Definitions settled = Definitions.NONE;

  private volatile boolean isReading;
  private long readNanos;
  private long glancedNanos;

  public Survey(PostgresUrl url) {
    this.url = url;
    glancedNanos = url.machine().nowNanos();
    readNanos = url.machine().nowNanos() - PERIOD_NANOS;
  }

  /** Compares the rules of time zones while a node starts, so that its first seal need not wait. */
  public static void readZonesAhead(PostgresUrl url) {
    url.machine()
        .start(
            "postgres-survey",
            () -> {
              try (Link link = Link.open(url)) {
                ServerZones.read(link, link.serverStart(), Definitions.NONE);
              } catch (SQLException e) {
                LOG.debug("Cannot compare time zones yet", e);
              }
            });
  }

  /**
   * Starts a reading if one is due. Gives whether a catalog made now might differ from the last.
   */
  public boolean poll(ServerCatalog server) {
    long nowNanos = url.machine().nowNanos();
    boolean isPartial = ServerZones.isPartial(server.database().serverStart());
    boolean glances = nowNanos - glancedNanos >= (isPartial ? SETTLING_NANOS : GLANCE_PERIOD_NANOS);
    if ((glances || nowNanos - readNanos >= PERIOD_NANOS) && !isReading) {
      glancedNanos = glances ? nowNanos : glancedNanos;
      readNanos = nowNanos;
      isReading = true;
      url.machine().start("postgres-survey", () -> read(server, glances));
    }
    boolean mayDiffer = hasNews.get() && hasNews.getAndSet(false);
    settled = mayDiffer ? Definitions.NONE : settled;
    return mayDiffer;
  }

  private void read(ServerCatalog server, boolean glances) {
    long[] tables =
        server.tables().values().stream()
            .filter(table -> table.isIncluded() && table.parent() == 0)
            .mapToLong(ServerCatalog.Relation::oid)
            .toArray();
    try (Link link = Link.open(url)) {
      counted = StatisticsReader.read(link, tables, counted);
      boolean readsZones = glances && ServerZones.isOutdated(link, server.database().serverStart());
      if (readsZones) {
        ServerZones.readAgain(link);
      }
      if (readsZones
          || Surveyed.tables(published).stream().anyMatch(table -> !isClose(fresh(table), table))) {
        hasNews.set(true);
      }
    } catch (SQLException e) {
      // The stream's own connection meets the same trouble, and reports it.
      LOG.debug("Cannot read statistics", e);
    } finally {
      isReading = false;
    }
  }

  /** A new catalog with the latest figures, or with those of the current one if they will do. */
  public Catalog informed(Catalog newer, Catalog current) {

    Definitions plain = Definitions.of(newer);
    Definitions informed =
        Surveyed.with(
            plain,
            Definitions.of(settled.equals(Definitions.NONE) ? current : published),
            settled,
            (table, earlier) -> {
              TableStatistics fresh = fresh(table);
              TableStatistics kept = earlier == null ? null : earlier.statistics();
              return kept != null && (fresh == null || fresh.isCloseTo(kept))
                  ? kept
                  : fresh != null ? fresh : TableStatistics.SMALL;
            },
            ServerZones.latest(plain));
    settled = plain;
    published = newer.with(informed);
    return published;
  }

  private static boolean isClose(@Nullable TableStatistics fresh, Mirrored table) {
    return fresh == null || (table.statistics() != null && fresh.isCloseTo(table.statistics()));
  }

  private @Nullable TableStatistics fresh(Mirrored table) {
    long oid = table.columns().stream().mapToLong(ColumnSource::table).max().orElse(0);
    Counted known = counted.get(oid);
    if (known == null || known.rows() == 0) {
      return null;
    }
    List<Spread> columns =
        table.columns().stream()
            .map(
                column -> {
                  Sampled sampled = known.columns().get(column.number());
                  return sampled == null ? Spread.UNKNOWN : sampled.among(known.rows());
                })
            .toList();
    return new TableStatistics(known.rows(), columns);
  }
}
