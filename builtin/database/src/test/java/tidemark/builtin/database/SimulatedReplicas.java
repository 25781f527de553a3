package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tidemark.builtin.database.commit.BuiltInReplica;
import tidemark.core.KeyRange;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.origin.Database;
import tidemark.origin.Extract;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Fill;
import tidemark.store.files.Backups;
import tidemark.store.replica.Replica;
import tidemark.store.rows.Environment;
import tidemark.store.rows.MemoryStorage;
import tidemark.store.rows.StoreLimits;
import tidemark.testkit.RecordedMetrics;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** Replicas on a seeded clock, over a log that takes a while and workers that take their time. */
final class SimulatedReplicas {
  static final long START_MICROS = 1_800_000_000_000_000L;

  /** Small enough that a few dozen rows take every path. */
  static final StoreLimits TINY = new StoreLimits(20, 10, 200, 64 << 20, 60_000_000, 64 << 20);

  private static final long MICROS = 1_000;

  /** One replica, across its lives. */
  final class Member {
    final String name;
    final RecordedMetrics metrics = new RecordedMetrics();
    Replica replica;
    MemoryStorage storage;
    private MemoryStorage flushed = new MemoryStorage();
    private SimNode node;
    private int next;
    private long lastArrivalNanos;

    Member(String name) {
      this.name = name;
      start();
    }

    private void start() {
      SimNode life = world.start(name, "home");
      node = life;
      Executor slow = task -> life.schedule(random.nextLong(workerNanos / 2, workerNanos), task);
      Executor folder = task -> life.schedule(random.nextLong(folderNanos), task);
      Environment environment =
          new Environment(
              life,
              life,
              task -> life.schedule(random.nextLong(300 * MICROS), task),
              slow::execute,
              life::execute,
              life::execute,
              folder,
              SimulatedReplicas.this::wallMicros,
              life::nowNanos,
              world.newRandom());
      replica = BuiltInReplica.of(name, environment, limits, metrics);
      storage = flushed.copy();
      next = (int) replica.load(storage, this::append) + 1;
      replica.onLeader(leader == null ? null : leader.name);
      life.execute(this::catchUp);
    }

    private void append(byte[] entry, Runnable onDoubt) {
      lastArrivalNanos =
          Math.max(
              lastArrivalNanos, world.nowNanos() + random.nextLong(100 * MICROS, 900 * MICROS));
      world.after(
          lastArrivalNanos - world.nowNanos(),
          () -> {
            if (isLogStuck) {
              return;
            }
            if (equals(leader) || random.nextBoolean()) {
              log.add(entry);
              members.forEach(member -> member.node.execute(member::catchUp));
            } else {
              onDoubt.run();
            }
          });
    }

    private void catchUp() {
      for (; next < log.size(); next++) {
        replica.apply(next, log.get(next), next == log.size() - 1);
      }
    }

    void pauseFor(long nanos) {
      node.pause();
      world.runFor(nanos);
      node.resume();
    }

    void flush() {
      flushed = storage.copy();
    }

    /** Loses everything since the last flush. */
    void crash() {
      node.kill();
      start();
    }
  }

  final World world;
  final List<Member> members = new ArrayList<>();
  private final List<byte[]> log = new ArrayList<>();
  private final RandomGenerator random;
  private final StoreLimits limits;
  Member leader;
  long clockErrorMicros;
  long workerNanos = 3 * Scheduler.MILLIS;
  long folderNanos = 5 * Scheduler.MILLIS;
  boolean isLogStuck;

  SimulatedReplicas(long seed, int count, StoreLimits limits) {
    this.world = new World(seed);
    this.random = world.newRandom();
    this.limits = limits;
    for (int i = 1; i <= count; i++) {
      members.add(new Member("db-" + i));
    }
    elect(members.getFirst());
    settle();
  }

  long wallMicros() {
    return START_MICROS + world.nowNanos() / MICROS + clockErrorMicros;
  }

  void elect(Member member) {
    leader = member;
    members.forEach(each -> each.replica.onLeader(member.name));
  }

  /** Starts every replica on a new log, from a backup of this storage. */
  void restoreFrom(MemoryStorage storage) {
    MemoryStorage backup = storage.copy();
    Backups.beginNewHistory(backup, 0);
    log.clear();
    log.addAll(Collections.nCopies((int) Backups.RESTORED.getIndex() + 1, new byte[0]));
    for (Member member : members) {
      member.flushed = backup;
      member.crash();
    }
    settle();
  }

  void settle() {
    world.runFor(100 * Scheduler.MILLIS);
  }

  Database database() {
    return leader.replica;
  }

  <T> Answer<T> await(Consumer<Reply<T>> request) {
    Answer<T> answer = new Answer<>();
    request.accept(answer);
    return await(answer);
  }

  <T> Answer<T> await(Answer<T> answer) {
    assertTrue(world.runUntil(answer::isDone, 10 * Scheduler.SECONDS), "no answer");
    return answer;
  }

  <T> T get(Consumer<Reply<T>> request) {
    Answer<T> answer = await(request);
    assertNull(answer.error);
    return answer.value;
  }

  Answer<WriteOutcome> send(Write write) {
    Answer<WriteOutcome> answer = new Answer<>();
    database().write(write, database().closedTs(), answer);
    return answer;
  }

  WriteOutcome write(Write write) {
    return get(reply -> database().write(write, database().closedTs(), reply));
  }

  /** Runs a statement that must succeed, and gives its label. */
  long run(String sql, Object... arguments) {
    WriteOutcome outcome = write(Sql.whole(Sql.step(sql, arguments)));
    assertNull(outcome.error());
    return outcome.label();
  }

  String select(String sql, Object... arguments) {
    return selectAt(0, sql, arguments);
  }

  String selectAt(long pinnedTs, String sql, Object... arguments) {
    Fill fill = get(reply -> database().read(Sql.call(sql, arguments), pinnedTs, reply));
    return Sql.text(fill.rows());
  }

  /** Every key and row of an index. */
  byte[] contents(Database database, int indexId) {
    return get(
        reply ->
            database.fetch(
                Extract.Batch.ofRows(List.of(KeyRange.all(indexId)), Integer.MAX_VALUE),
                extracts -> extracts.getFirst().slice().entries(),
                reply));
  }
}
