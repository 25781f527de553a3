package tidemark.standby;

import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import tidemark.testkit.World;

/** A model of a primary, of the log that a site has of it, and of that site's standby. */
final class Replication {
  /** A record of the WAL. The same one has the same identity in every copy. */
  static final class Commit {
    final long end;
    final long micros;
    final boolean redefines;

    /** Whether readers on its primary see it. */
    boolean isShown;

    Commit(long end, long micros, boolean redefines) {
      this.end = end;
      this.micros = micros;
      this.redefines = redefines;
    }
  }

  /** One that the site has. Every timestamp after the seal before stands for its commits. */
  record Seal(long ts, List<Commit> wal, int commits) {}

  /** Shorter than a real log's, so that the faults here outlast it. */
  static final long FRESH_NANOS = 300 * MILLIS;

  private static final UUID HISTORY = new UUID(1, 1);

  final List<Seal> seals = new ArrayList<>();
  List<Commit> primary = new ArrayList<>();
  LogMoment log;

  /** The WAL that the standby follows. */
  private List<Commit> upstream = primary;

  private final World world;
  private final RandomGenerator random;
  private LogMoment.Primary run = new LogMoment.Primary(HISTORY, "1", 1L << 32);
  private Look.Server server = new Look.Server(1, "1", "1", 1, true);
  private long timeline = 1;
  private long timelines = 1;
  private int received;
  private int replayed;

  /** Whether the commit after those shows already. */
  private boolean isAhead;

  private boolean isDown;
  private boolean isReplayPaused;
  private boolean isLogStalled;
  private boolean awaitsSynchronousStandby;

  Replication(World world) {
    this.world = world;
    random = world.newRandom();
    commit(primary, false);
    seal();
    repeat(4 * MILLIS, this::write);
    repeat(20 * MILLIS, this::seal);
    repeat(MILLIS, this::replay);
  }

  private void repeat(long maxGapNanos, Runnable step) {
    world.after(
        random.nextLong(1_000, maxGapNanos),
        () -> {
          step.run();
          repeat(maxGapNanos, step);
        });
  }

  /** A fork keeps in step with the primary, so that its positions alone never give it away. */
  private void write() {
    commit(primary, random.nextInt(1_000) == 0);
    if (isForked()) {
      List<Commit> fork = upstream;
      world.after(1_000, () -> commit(fork, false));
    }
  }

  @SuppressWarnings("ReferenceEquality") // A fork begins with equal records.
  private boolean isForked() {
    return upstream != primary;
  }

  @SuppressWarnings("ReferenceEquality")
  private void commit(List<Commit> wal, boolean redefines) {
    long micros = 2 * (world.nowNanos() / 2_000) + (wal == primary ? 0 : 1);
    wal.add(new Commit(100L * (wal.size() + 1), micros, redefines));
    wal.getLast().isShown = !awaitsSynchronousStandby;
  }

  private void seal() {
    if (isLogStalled || awaitsSynchronousStandby) {
      boolean isFresh = world.nowNanos() - 1_000 * log.clockMicros() < FRESH_NANOS;
      log =
          new LogMoment(
              log.primary(),
              log.closedTs(),
              log.redefinedTs(),
              log.clockMicros(),
              isFresh,
              _ -> true);
      return;
    }
    commit(primary, false);
    long lastTs = log == null ? 0 : log.closedTs();
    boolean redefines =
        log == null
            || !log.primary().equals(run)
            || primary.stream().skip(seals.getLast().commits).anyMatch(each -> each.redefines);
    long ts = primary.getLast().end + run.walOffset();
    seals.add(new Seal(ts, primary, primary.size()));
    log =
        new LogMoment(
            run,
            ts,
            redefines ? lastTs + 1 : log.redefinedTs(),
            primary.getLast().micros,
            true,
            _ -> true);
  }

  private void replay() {
    received = upstream.size();
    for (int steps = random.nextInt(8); steps > 0 && !isReplayPaused && !isDown; steps--) {
      replayed += isAhead ? 1 : 0;
      isAhead = !isAhead && replayed < received;
    }
  }

  /** The commits that a query on the standby sees now. */
  List<Commit> snapshot() {
    return List.copyOf(upstream.subList(0, replayed + (isAhead ? 1 : 0)));
  }

  /** Null while it is down. */
  Look look() {
    if (isDown || replayed == 0) {
      return null;
    }
    Commit last = upstream.get(replayed - 1);
    return new Look(server, last.end, received == replayed, last.micros, world.nowNanos() / 1_000);
  }

  long primaryTimeline() {
    return timeline;
  }

  void strike() {
    switch (random.nextInt(10)) {
      case 0 -> isReplayPaused = true;
      case 1 -> isLogStalled = true;
      case 2 -> awaitsSynchronousStandby = true;
      case 3 -> {
        isDown = random.nextBoolean();
        restartStandby(Math.max(1, replayed - random.nextInt(20)), server.timeline());
      }
      case 4, 5 -> {
        // It is promoted, or the standby that it follows is.
        upstream = new ArrayList<>(upstream);
        server = new Look.Server(server.connection(), "1", "1", ++timelines, random.nextBoolean());
      }
      case 6 -> {
        upstream = new ArrayList<>(upstream);
        restartStandby(replayed, server.timeline());
      }
      case 7 -> replacePrimary(random.nextBoolean() ? timeline : ++timelines);
      default -> heal();
    }
  }

  /** By a restore or a failover, either of which loses the last commits. */
  private void replacePrimary(long nextTimeline) {
    primary = new ArrayList<>(primary.subList(0, Math.max(1, primary.size() - random.nextInt(30))));
    timeline = nextTimeline;
    run = new LogMoment.Primary(HISTORY, "" + world.nowNanos(), run.walOffset() + (1L << 32));
  }

  private void restartStandby(int from, long onTimeline) {
    replayed = from;
    isAhead = false;
    server = new Look.Server(server.connection() + 1, "1", "1", onTimeline, true);
  }

  void heal() {
    isDown = false;
    isReplayPaused = false;
    isLogStalled = false;
    awaitsSynchronousStandby = false;
    primary.forEach(commit -> commit.isShown = true);
    if (isForked()) {
      upstream = primary;
      received = primary.size();
      restartStandby(received, timeline);
    }
  }
}
