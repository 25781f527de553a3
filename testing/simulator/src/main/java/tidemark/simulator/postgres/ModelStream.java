package tidemark.simulator.postgres;

import static tidemark.core.Scheduler.MILLIS;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;
import tidemark.postgres.mirror.Feed;
import tidemark.postgres.seal.Demands;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.Assembler;
import tidemark.postgres.stream.Preview;
import tidemark.postgres.stream.Rollbacks;
import tidemark.postgres.stream.StreamLimits;
import tidemark.postgres.stream.StreamWatcher;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.testkit.SimNode;

/** A WAL sender, which needs the server's processors as any query does, and the heartbeats. */
final class ModelStream implements Feed.Stream, Server.Worker {
  private static final Duration POLL = Duration.ofMillis(20);
  private static final long STEP_NANOS = 2 * MILLIS;
  private static final long IDLE_PERIOD_NANOS = 50 * MILLIS;
  private static final long LAGGING_PERIOD_NANOS = 100 * MILLIS;
  private static final long EMPTY_COMMIT_NANOS = 20_000;
  private static final int LANES = 2;
  private static final int MAX_UNTAKEN = 20;

  /** Its assembled form is null if the server could not send it, or one before it. */
  private record Arrival(Commit commit, @Nullable StreamedCommit assembled) {}

  private final Link link;
  private final OwnConnection connection;
  private final Server server;
  private final Server.Slot slot;
  private final Postgres postgres;
  private final Catalogs catalogs;
  private final Assembler assembler;
  private final PgOutput output = new PgOutput();
  private final ArrayDeque<Arrival> arrived = new ArrayDeque<>();
  private final List<Integer> catalogWriters = new ArrayList<>();
  private final ArrayDeque<Beat> beats = new ArrayDeque<>();
  private CompletableFuture<Boolean> news = new CompletableFuture<>();
  private StreamWatcher watcher = StreamWatcher.NONE;
  private @Nullable Demands demands;
  private int nextToSend;
  private int untaken;
  private long sentNanos;
  private long horizon;
  private long latestMicros;
  private long stirredVersion;
  private long seenVersion;
  private boolean isSending;
  private boolean hasFailed;
  private boolean isEnded;

  ModelStream(Link link, Server.Slot slot, Catalogs catalogs, StreamLimits limits, long position)
      throws SQLException {
    this.link = link;
    this.slot = slot;
    this.catalogs = catalogs;
    connection = link.jdbc().unwrap(OwnConnection.class);
    server = connection.server;
    postgres = server.postgres;
    assembler = new Assembler(limits, _ -> 0, _ -> {});
    nextToSend = (int) server.wal.stream().filter(commit -> commit.start < position).count();
    slot.holder = this;
    server.processes.add(this);
    step();
  }

  private void step() {
    if (!isEnded) {
      postgres.world.after(STEP_NANOS, this::step);
      maybeSend();
      if (demands != null && client().isRunning()) {
        maybeBeat(demands);
      }
    }
  }

  private void maybeSend() {
    if (!isSending && !isEnded && nextToSend < server.wal.size() && !postgres.isStreamStalled()) {
      isSending = true;
      List<Commit> sent = new ArrayList<>();
      long nanos = 0;
      // It does not give up its core between two commits.
      while (nextToSend < server.wal.size() && nanos < MILLIS) {
        sent.add(server.wal.get(nextToSend++));
        nanos += sent.getLast().changes.isEmpty() ? EMPTY_COMMIT_NANOS : postgres.shape.sendNanos();
      }
      server.processors.work(
          nanos,
          () -> {
            isSending = false;
            client().schedule(postgres.shape.oneWayNanos(), () -> onArrival(sent));
            maybeSend();
          });
    }
  }

  private void onArrival(List<Commit> commits) {
    for (Commit commit : commits) {
      if (commit.contents.catalogVersion() == commit.xid) {
        catalogWriters.add((int) commit.xid);
      }
      if (commit.mark != 0 || !commit.changes.isEmpty()) {
        hasFailed |= commit.isUnsendable;
        arrived.add(new Arrival(commit, hasFailed ? null : assemble(commit)));
      }
    }
    if (!hasFailed && catalogWriters.isEmpty()) {
      watcher.onReached(commits.getLast().end());
    }
    news.complete(true);
  }

  private StreamedCommit assemble(Commit commit) {
    StreamedCommit assembled = null;
    for (byte[] message : output.encode(commit)) {
      assembled = assembler.accept(ByteBuffer.wrap(message));
    }
    StreamedCommit marked =
        Objects.requireNonNull(assembled).following(List.copyOf(catalogWriters));
    catalogWriters.clear();
    watcher.onCommit(marked);
    return marked;
  }

  @Override
  public void watch(StreamWatcher newWatcher) {
    watcher = newWatcher;
  }

  private void maybeBeat(Demands asked) {
    long sinceNanos = nanos() - sentNanos;
    boolean isDue =
        untaken < LANES
            ? asked.isHurried() || sinceNanos > IDLE_PERIOD_NANOS
            : untaken < MAX_UNTAKEN && sinceNanos > LAGGING_PERIOD_NANOS;
    if (isDue) {
      untaken++;
      sentNanos = nanos();
      long taken = asked.take();
      long ownNanos = sentNanos;
      postgres.world.after(postgres.shape.oneWayNanos(), () -> beat(taken, ownNanos));
    }
  }

  private void beat(long taken, long ownNanos) {
    if (!isEnded) {
      Commit commit = server.begin();
      commit.mark = postgres.random.nextLong(1, Long.MAX_VALUE);
      Beat beat =
          new Beat(new Heartbeat((int) commit.xid, commit.mark), commit.start + 1, taken, ownNanos);
      server.commit(
          commit, () -> client().schedule(postgres.shape.oneWayNanos(), () -> onBeat(beat)));
      maybeSend();
    }
  }

  private void onBeat(Beat beat) {
    beats.add(beat);
    news.complete(true);
  }

  private <T> @Nullable T take(ArrayDeque<T> queue) throws SQLException, InterruptedException {
    if (queue.isEmpty()) {
      news = new CompletableFuture<>();
      connection.machine.await(news, POLL);
    }
    if (connection.isClosed() || (isEnded && queue.isEmpty())) {
      // This finds out in its own time if the server's machine is dead.
      connection.ask(server::run);
      throw new SQLException("the stream has ended");
    }
    return queue.poll();
  }

  @Override
  public @Nullable Beat nextBeat(Demands asked) throws SQLException, InterruptedException {
    demands = asked;
    Beat beat = take(beats);
    untaken -= beat == null ? 0 : 1;
    return beat;
  }

  @Override
  public @Nullable StreamedCommit poll() throws SQLException, InterruptedException {
    Arrival next = take(arrived);
    if (next == null) {
      return null;
    }
    if (next.assembled == null) {
      throw new SQLException("no binary output function is available", "42883");
    }
    horizon = next.commit.xid;
    latestMicros = next.commit.micros;
    return Rollbacks.without(link, next.assembled);
  }

  @Override
  public void pause(int millis) throws InterruptedException {
    connection.machine.sleep(Duration.ofMillis(millis));
  }

  @Override
  public Fingerprint.Sighting look(Fingerprint known) throws SQLException {
    return connection.ask(
        () -> {
          seenVersion = server.visible().contents.catalogVersion();
          return new Fingerprint.Sighting(server.snapshot(), Catalogs.fingerprint(server));
        });
  }

  @Override
  public ServerCatalog readChangedCatalog() throws SQLException {
    return connection.ask(() -> catalogs.read(server));
  }

  @Override
  public void confirm(Anchor anchor) {
    if (!isEnded && slot.position != null) {
      slot.position = Math.max(slot.position, anchor.position());
    }
  }

  @Override
  public long nanos() {
    return client().nowNanos();
  }

  @Override
  public long takeMicros() {
    return latestMicros;
  }

  @Override
  public Set<Tripwires.Stir> takeStirs() {
    boolean isStirred = stirredVersion != seenVersion;
    stirredVersion = seenVersion;
    return isStirred ? Set.of(Tripwires.Stir.RELATIONS) : Set.of();
  }

  @Override
  public @Nullable Preview pollPreview() {
    return null;
  }

  @Override
  public long horizon() {
    return horizon;
  }

  @Override
  public void close() {
    end(0);
  }

  @Override
  public SimNode client() {
    return connection.client();
  }

  @Override
  public boolean locks(long table) {
    return false;
  }

  @Override
  public void end(long delayNanos) {
    if (!isEnded) {
      isEnded = true;
      slot.holder = null;
      server.processes.remove(this);
    }
  }
}
