package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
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
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;
import tidemark.postgres.seal.Demands;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.ChangeStream;
import tidemark.postgres.stream.Preview;
import tidemark.postgres.stream.Rollbacks;
import tidemark.postgres.stream.StreamWatcher;
import tidemark.postgres.stream.StreamedCommit;

/** A real server, through an ordinary connection, the heartbeats and the stream. */
final class ServerSource implements Feed.Stream {
  private static final long POLL_NANOS = 20 * Scheduler.MILLIS;
  private static final long WATCH_NANOS = 250 * Scheduler.MILLIS;

  /** While seals go on they show the same, and a watch only keeps its connection in use. */
  private static final long SEALING_WATCH_NANOS = 10 * Scheduler.SECONDS;

  /** PostgreSQL counts from the year 2000. */
  private static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

  private final Link link;
  private final Slot slot;
  private final ChangeStream stream;
  private final CatalogReader catalog;
  private final Keeper keeper;
  private final Tripwires tripwires;
  private final HeartbeatSender heartbeats;

  /** The slot's, from before the stream was opened or when they were last checked. */
  private List<Long> grounds;

  /** The transactions that have changed the catalog, and that no glance has shown yet. */
  private final List<Integer> unglanced = new ArrayList<>();

  /** One that no look has used yet. */
  private HeartbeatSender.@Nullable Moment moment;

  private boolean hasReloaded;
  private long beatNanos;
  private long watchedNanos;
  private long latestCommitMicros;

  ServerSource(
      Link link,
      Slot slot,
      List<Long> grounds,
      ChangeStream stream,
      CatalogReader catalog,
      Keeper keeper,
      LongAdder looks)
      throws SQLException {
    this.link = link;
    this.slot = slot;
    this.grounds = grounds;
    this.stream = stream;
    this.catalog = catalog;
    this.keeper = keeper;
    tripwires = new Tripwires(catalog, looks::increment);
    heartbeats = new HeartbeatSender(link, stream);
    watchedNanos = System.nanoTime();
    beatNanos = watchedNanos;
  }

  @Override
  public void awaitConnections() throws SQLException, InterruptedException {
    heartbeats.awaitLanes();
  }

  @Override
  public @Nullable Beat nextBeat(Demands demands) throws SQLException, InterruptedException {
    HeartbeatSender.Reply reply = heartbeats.poll(demands, POLL_NANOS);
    if (reply == null) {
      watch();
      return null;
    }
    beatNanos = System.nanoTime();
    moment = reply.moment();
    hasReloaded |= reply.hasReloaded();
    return reply.beat();
  }

  @Override
  public @Nullable StreamedCommit poll() throws SQLException, InterruptedException {
    StreamedCommit commit = stream.poll(POLL_NANOS);
    watch();
    if (commit == null) {
      return null;
    }
    latestCommitMicros = Math.max(latestCommitMicros, commit.anchor().micros());
    unglanced.addAll(commit.catalogWriters());
    return Rollbacks.without(link, commit);
  }

  @Override
  public void pause(int millis) throws SQLException, InterruptedException {
    Thread.sleep(millis);
    // A heartbeat that is on its way spares the next look a round trip of its own.
    moment = unglanced.isEmpty() ? heartbeats.peek(POLL_NANOS) : null;
    watch();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  /** Also notices a server that is stopping, which would wait for the stream to go. */
  private void watch() throws SQLException {
    long nowNanos = System.nanoTime();
    boolean isSealing = nowNanos - beatNanos < WATCH_NANOS;
    if (nowNanos - watchedNanos < (isSealing ? SEALING_WATCH_NANOS : WATCH_NANOS)) {
      return;
    }
    watchedNanos = nowNanos;
    if (link.one("SELECT " + Requirements.WRITES_WOULD_WAIT, row -> row.getBoolean(1))) {
      throw new SQLException(Requirements.SYNCHRONOUS_NAMES.toString());
    }
    Slot.State state = slot.state();
    if (state == null || state.holder() != stream.serverProcess()) {
      throw new SQLException("the stream no longer holds the slot");
    }
  }

  @Override
  public Fingerprint.Sighting look(Fingerprint known) throws SQLException {
    if (hasReloaded || !unglanced.isEmpty()) {
      Tripwires.Glance glance = heartbeats.glance();
      tripwires.take(glance);
      unglanced.removeIf(glance.snapshot()::sees);
      hasReloaded = false;
    } else {
      HeartbeatSender.Moment latest = moment != null ? moment : HeartbeatSender.Moment.read(link);
      tripwires.takeUnchanged(latest.snapshot(), latest.micros());
    }
    moment = null;
    Fingerprint.Sighting sighting = tripwires.look(known);
    // The end of a lock does not move the fingerprint.
    return catalog.isRetryDue() ? new Fingerprint.Sighting(sighting.snapshot(), "") : sighting;
  }

  /**
   * The time of a seal, since 1970. A commit before its heartbeat may have read the clock later.
   * One that a subscription made bears another server's time, so none counts beyond our last look.
   */
  @Override
  public long takeMicros() {
    long micros = latestCommitMicros + POSTGRES_EPOCH_MICROS;
    latestCommitMicros = 0;
    return Math.min(micros, tripwires.micros());
  }

  @Override
  public Set<Tripwires.Stir> takeStirs() {
    return tripwires.takeStirs();
  }

  @Override
  public ServerCatalog readChangedCatalog() throws SQLException {
    long beganNanos = System.nanoTime();
    ServerCatalog server = catalog.read();
    // Any sooner, and the keeper's own change would call for another reading before the next seal.
    keeper.nudge();
    if (server.publication() != null && server.publication().isBroad()) {
      throw new SQLException("the publication has been widened");
    }
    tripwires.onRead(server.fingerprint(), beganNanos);
    requireRight();
    return server;
  }

  /**
   * PostgreSQL checks a stream's right only as it connects. Once that has been withdrawn, no other
   * connection of ours could drop the slot, which would hold WAL for ever.
   */
  private void requireRight() throws SQLException {
    List<Long> now = slot.grounds();
    if (!Set.copyOf(now).containsAll(grounds) && !slot.mayBeDropped()) {
      stream.dropSlot();
      throw new SQLException("the role has lost its right to replicate");
    }
    grounds = now;
  }

  @Override
  public void watch(StreamWatcher watcher) {
    stream.watch(watcher);
  }

  @Override
  public void confirm(Anchor anchor) {
    stream.confirm(anchor);
  }

  @Override
  public @Nullable Preview pollPreview() {
    return stream.pollPreview();
  }

  @Override
  public long horizon() {
    return stream.horizon();
  }

  @Override
  public void close() {
    stream.close();
    heartbeats.abandon();
    keeper.rest(Set.of());
  }
}
