package tidemark.simulator.postgres;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.simulator.Diary;
import tidemark.simulator.postgres.Server.Role;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** A primary and perhaps a standby, and what can happen to them. */
public final class Postgres {
  public static final String DATABASE = "shop";
  public static final String USER = "app";
  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

  /** How long keepalives take to find that a machine is dead. */
  public static final long KEEPALIVE_NANOS = 4 * SECONDS;

  /**
   * The servers, and what work costs them.
   *
   * @param oneWayNanos from a home node
   * @param queryNanos the processor time of each of the application's queries
   * @param sendNanos that of streaming one commit
   */
  public record Shape(int hosts, int cores, long oneWayNanos, long queryNanos, long sendNanos) {}

  /** What becomes of a primary that is replaced. */
  public enum Fate {
    STOPPED,
    SILENT,
    STILL_RUNNING
  }

  final World world;
  final Shape shape;
  final Diary diary;
  final RandomGenerator random;
  final History history = new History();
  private final List<Server> servers = new ArrayList<>();
  private int primaryHost;
  private long lastStartMicros;

  /** The names of the clusters' publications, which all list the same tables. */
  public final Set<String> publications = new TreeSet<>();

  private long streamStalledUntilNanos;

  /** Runs as a client's commit is about to enter the WAL, and again just after it has. */
  Runnable atCommit = () -> {};

  public Postgres(World world, Shape shape, Diary diary) {
    this.world = world;
    this.shape = shape;
    this.diary = diary;
    random = world.newRandom();
    // Streamed ids have 32 bits, and these soon wrap.
    long xid = (random.nextLong(1, 4) << 31) - (long) Commit.XID_STEP * random.nextInt(300);
    Commit first = new Commit(xid, 1 << 24, new Contents(new TreeMap<>(), 0, 0, 0));
    for (String name : Contents.NAMES) {
      Table table = new Table(first.contents.newOid(), name, random.nextInt(3) == 0 ? 3 : 0, xid);
      table.heaps.replaceAll(heap -> heap.publishedBy(xid));
      first.alter(table);
      for (int key = 0; key < Contents.KEYS; key += random.nextInt(1, 3)) {
        first.apply(new Edit(Edit.Kind.UPSERT, name, key, Table.VALUE, random.nextInt(100)));
      }
    }
    history.onVisible(first, 0);
    for (int host = 0; host < shape.hosts; host++) {
      servers.add(
          new Server(
              this,
              host == 0 ? Role.PRIMARY : Role.STANDBY,
              host == 0 ? 1 : 0,
              List.of(first),
              nextStartMicros()));
    }
  }

  public History history() {
    return history;
  }

  /** No socket is ever opened to them. They differ by port. */
  public List<Host> hosts() {
    return IntStream.range(0, shape.hosts)
        .mapToObj(i -> new Host("postgres.invalid", i + 1))
        .toList();
  }

  Server at(int port) {
    return servers.get(port - 1);
  }

  Server primary() {
    return servers.get(primaryHost);
  }

  long micros() {
    return EPOCH_MICROS + world.nowNanos() / 1_000;
  }

  /** A run is known by its start, which two real servers do not share to the microsecond. */
  private long nextStartMicros() {
    lastStartMicros = Math.max(lastStartMicros + 1, micros());
    return lastStartMicros;
  }

  long commitNanos() {
    return random.nextLong(random.nextInt(100) == 0 ? 80 * MILLIS : 2 * MILLIS);
  }

  boolean isStreamStalled() {
    return world.nowNanos() < streamStalledUntilNanos;
  }

  public void setAtCommit(Runnable task) {
    atCommit = task;
  }

  public void stallStream(long nanos) {
    streamStalledUntilNanos = world.nowNanos() + nanos;
  }

  public void breakConnections(int oneIn) {
    for (Server.Worker process : List.copyOf(primary().processes)) {
      if (random.nextInt(oneIn) == 0) {
        process.end(0);
      }
    }
  }

  /** PostgreSQL notices after a delay that a client's process has gone. */
  public void onDeath(SimNode client, long delayNanos) {
    world.after(
        delayNanos,
        () ->
            servers.stream()
                .flatMap(server -> server.processes.stream())
                .filter(process -> process.client().equals(client))
                .toList()
                .forEach(process -> process.end(0)));
  }

  public void loseSlot() {
    for (Server.Slot slot : primary().slots.values()) {
      slot.evictHolder();
      slot.position = null;
    }
  }

  /** Whether an open transaction has written a row. */
  public boolean isLocked(String table, int key) {
    return !primary().isFree(table, key, /* removes= */ true, new ArrayList<>());
  }

  public boolean isUp() {
    return primary().role == Role.PRIMARY;
  }

  /** Whether there is a standby that has run for long enough to have been seen as one. */
  public boolean canFailOver() {
    return servers.stream()
        .anyMatch(it -> it.role == Role.STANDBY && micros() - it.startMicros > 1_000_000);
  }

  public void stop(Fate fate) {
    // One whose successor is out of reach is beyond the promises.
    if (servers.stream().anyMatch(server -> server.role == Role.DEPOSED)) {
      rebuildStandby();
    }
    Server old = primary();
    old.role =
        switch (fate) {
          case STOPPED -> Role.STOPPED;
          case SILENT -> Role.SILENT;
          case STILL_RUNNING -> Role.DEPOSED;
        };
    if (fate != Fate.STILL_RUNNING) {
      old.endProcesses(fate == Fate.SILENT ? KEEPALIVE_NANOS : 0);
    }
  }

  /**
   * Starts a primary after {@link #stop}.
   *
   * @param promotes whether that is the standby
   * @param lostCommits how many of the visible ones it lacks
   */
  public void start(boolean promotes, int lostCommits, boolean keepsSlot) {
    Server old = primary();
    int count =
        lostCommits > 0
            ? Math.max(1, old.visibleCount - lostCommits)
            : random.nextInt(old.visibleCount, old.wal.size() + 1);
    // Only a standby can lack what was flushed, and so may have been streamed.
    count = promotes || lostCommits > 0 ? count : old.wal.size();
    primaryHost = promotes ? 1 - primaryHost : primaryHost;
    Server next =
        new Server(
            this,
            Role.PRIMARY,
            old.timeline + (promotes ? 1 : 0),
            old.wal.subList(0, count),
            promotes ? primary().startMicros : nextStartMicros());

    if (count < old.visibleCount) {
      history.onGoneBack(next.visible().contents, world.nowNanos());
    }
    for (int i = old.visibleCount; i < count; i++) {
      history.onVisible(old.wal.get(i), world.nowNanos());
    }
    old.slots.forEach(
        (name, slot) -> {
          if (keepsSlot && slot.position != null) {
            next.slot(name).position = Math.min(slot.position, next.position());
          }
        });
    if (promotes) {
      // A promotion ends neither the run nor any connection.
      Server standby = servers.set(primaryHost, next);
      standby.timeline = next.timeline;
      next.processes.addAll(standby.processes);
    } else {
      replace(primaryHost, next);
    }
  }

  /** Does to the primary what {@code postgres adopt} would. */
  public void adopt() {
    Server primary = primary();
    primary.seat =
        "Used at %s on timeline %d in run %s after adoption 1"
            .formatted(hosts().get(primaryHost), primary.timeline, primary.run());
  }

  /** The host that is not the primary becomes its standby. */
  public void rebuildStandby() {
    int host = 1 - primaryHost;
    if (shape.hosts > 1 && isUp() && servers.get(host).role != Role.STANDBY) {
      replace(
          host, new Server(this, Role.STANDBY, 0, primary().wal.subList(0, 1), nextStartMicros()));
    }
  }

  private void replace(int host, Server next) {
    Server old = servers.set(host, next);
    old.role = Role.STOPPED;
    old.endProcesses(0);
  }
}
