package tidemark.postgres.mirror;

import java.security.SecureRandom;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.postgres.admin.Keeper;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;
import tidemark.postgres.seal.SealSource;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.ChangeStream;
import tidemark.postgres.stream.Rollbacks;
import tidemark.postgres.stream.StreamedCommit;

/** A real server, through an ordinary connection and the stream. */
final class ServerSource implements SealSource {
  private static final long POLL_NANOS = 20 * Scheduler.MILLIS;
  private static final long WATCH_NANOS = 250 * Scheduler.MILLIS;

  /** One that waited for a dead standby for ever would keep its server process, too. */
  private static final int HEARTBEAT_SECONDS = 2;

  /** PostgreSQL counts from the year 2000. */
  private static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

  private static final String HEARTBEAT =
      """
      BEGIN;
      SELECT (pg_logical_emit_message(true, '%s', int8send(?)) - '0/0')::int8,
        pg_current_xact_id()::text::int8, pg_current_snapshot()::text
      WHERE NOT %s;
      COMMIT; %s
      """
          .formatted(StreamedCommit.HEARTBEAT, Requirements.WRITES_WOULD_WAIT, Tripwires.QUERY);

  private final Link link;
  private final Slot slot;
  private final ChangeStream stream;
  private final CatalogReader catalog;
  private final Keeper keeper;
  private final Tripwires tripwires;
  private final PreparedStatement heartbeat;
  private long mark = new SecureRandom().nextLong();
  private long watchedNanos;
  private long latestCommitMicros;

  ServerSource(
      Link link,
      Slot slot,
      ChangeStream stream,
      CatalogReader catalog,
      Keeper keeper,
      LongAdder looks)
      throws SQLException {
    this.link = link;
    this.slot = slot;
    this.stream = stream;
    this.catalog = catalog;
    this.keeper = keeper;
    tripwires = new Tripwires(link, looks::increment);
    heartbeat = link.jdbc().prepareStatement(HEARTBEAT);
    heartbeat.setQueryTimeout(HEARTBEAT_SECONDS);
    watchedNanos = System.nanoTime();
  }

  /** A commit whose wait for a standby is cancelled succeeds, with only a warning. */
  @Override
  public @Nullable Heartbeat beat() throws SQLException {
    heartbeat.setLong(1, ++mark);
    tripwires.bind(heartbeat, 2);
    heartbeat.execute();
    boolean isConfirmed = heartbeat.getWarnings() == null;
    heartbeat.getMoreResults();
    ResultSet row = heartbeat.getResultSet();
    if (!row.next()) {
      throw new SQLException(Requirements.SYNCHRONOUS_NAMES.toString());
    }
    stream.onServer(row.getLong(1), Snapshot.parse(row.getString(3)));
    Heartbeat sent = new Heartbeat((int) row.getLong(2), mark);
    heartbeat.getMoreResults();
    heartbeat.getMoreResults();
    tripwires.read(heartbeat);
    return isConfirmed ? sent : null;
  }

  @Override
  public @Nullable StreamedCommit poll() throws SQLException, InterruptedException {
    StreamedCommit commit = stream.poll(POLL_NANOS);
    watch();
    if (commit == null) {
      return null;
    }
    latestCommitMicros = Math.max(latestCommitMicros, commit.anchor().micros());
    return Rollbacks.without(link, commit);
  }

  @Override
  public void pause(int millis) throws SQLException, InterruptedException {
    Thread.sleep(millis);
    watch();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  /** Also notices a server that is stopping, which would wait for the stream to go. */
  private void watch() throws SQLException {
    if (System.nanoTime() - watchedNanos < WATCH_NANOS) {
      return;
    }
    watchedNanos = System.nanoTime();
    if (link.one("SELECT " + Requirements.WRITES_WOULD_WAIT, row -> row.getBoolean(1))) {
      throw new SQLException(Requirements.SYNCHRONOUS_NAMES.toString());
    }
    Slot.State state = slot.state();
    if (state == null || state.holder() != stream.serverProcess()) {
      throw new SQLException("the stream no longer holds the slot");
    }
  }

  @Override
  public Snapshot snapshot() throws SQLException {
    tripwires.forgetGlance();
    return Snapshot.read(link);
  }

  @Override
  public Fingerprint.Sighting look(Fingerprint known) throws SQLException {
    return tripwires.look(known);
  }

  /**
   * The time of a seal, since 1970. A commit before its heartbeat may have read the clock later.
   * One that a subscription made bears another server's time, so none counts beyond our last look.
   */
  long takeMicros() {
    long micros = latestCommitMicros + POSTGRES_EPOCH_MICROS;
    latestCommitMicros = 0;
    return Math.min(micros, tripwires.micros());
  }

  Set<Tripwires.Stir> takeStirs() {
    return tripwires.takeStirs();
  }

  ServerCatalog readChangedCatalog() throws SQLException {
    keeper.nudge();
    return catalog.read();
  }

  @Override
  public void confirm(Anchor anchor) {
    stream.confirm(anchor);
  }
}
