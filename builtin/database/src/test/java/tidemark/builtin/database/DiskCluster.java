package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertNull;
import static tidemark.testkit.Polling.eventually;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tidemark.builtin.database.raft.Backup;
import tidemark.builtin.database.raft.StoreSettings;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Fill;
import tidemark.store.rows.StoreLimits;
import tidemark.testkit.FreePorts;

/** Real replicas in this process, on loopback. They share one scheduler thread. */
public final class DiskCluster implements AutoCloseable, Scheduler {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** The room on each replica's disk. By default it is too little to be worth a ballast file. */
  volatile ToLongFunction<String> usableBytes = _ -> 200 << 20;

  public final Map<String, DiskDatabase> running = new TreeMap<>();
  final List<StoreSettings.Member> members = new ArrayList<>();

  final Map<String, Long> clockErrorsMicros = new ConcurrentHashMap<>();
  StoreLimits limits = StoreLimits.DEFAULT;
  StoreSettings.Tls tls;
  InetAddress bind = InetAddress.getLoopbackAddress();
  long cacheBytes = 16 << 20;

  /** Is called with a replica's name on the thread that applies its log, once for each batch. */
  volatile Consumer<String> onApply = _ -> {};

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final Path root;

  public DiskCluster(Path root, int size) throws IOException {
    this.root = root;
    for (int i = 1; i <= size; i++) {
      members.add(new StoreSettings.Member("db-" + i, "127.0.0.1:" + FreePorts.one()));
    }
  }

  public Path directory(String name) {
    return root.resolve(name);
  }

  void start(String name) throws IOException {
    StoreSettings settings =
        new StoreSettings(directory(name), name, members, bind, tls, cacheBytes);
    running.put(
        name,
        DiskDatabase.open(
            settings,
            withOwnWallClock(name),
            watchingCommits(name),
            limits,
            () -> usableBytes.applyAsLong(name)));
  }

  private Scheduler withOwnWallClock(String name) {
    return new Scheduler() {
      @Override
      public long nowNanos() {
        return DiskCluster.this.nowNanos();
      }

      @Override
      public long wallMicros() {
        return DiskCluster.this.wallMicros() + clockErrorsMicros.getOrDefault(name, 0L);
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        DiskCluster.this.schedule(delayNanos, task);
      }

      @Override
      public void execute(Runnable task) {
        DiskCluster.this.execute(task);
      }
    };
  }

  private Metrics watchingCommits(String replica) {
    return new Metrics() {
      @Override
      public LongAdder counter(String name, String help, String... labels) {
        return !name.equals("tidemark_db_commits_total")
            ? new LongAdder()
            : new LongAdder() {
              @Override
              public void add(long commits) {
                onApply.accept(replica);
              }
            };
      }

      @Override
      public void gauge(String name, String help, DoubleSupplier value, String... labels) {}
    };
  }

  public void startAll() throws IOException {
    for (StoreSettings.Member member : members) {
      start(member.name());
    }
  }

  void stop(String name) {
    running.remove(name).close();
  }

  public void stopAll() {
    running.values().stream()
        .map(replica -> CompletableFuture.runAsync(replica::close, Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
    running.clear();
  }

  /** Asks one replica once. */
  <T> T ask(String name, BiConsumer<Database, Reply<T>> request) {
    CompletableFuture<T> future = new CompletableFuture<>();
    Database database = running.get(name).database();
    execute(
        () -> request.accept(database, Reply.of(future::complete, future::completeExceptionally)));
    try {
      return future.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof SqlException error ? error : e;
    }
  }

  /** The name of a replica that has just proved that it leads. */
  String leader() {
    Iterator<String> names = Stream.generate(running::keySet).flatMap(Set::stream).iterator();
    return eventually(
        () -> {
          String name = names.next();
          this.<Long>ask(name, Database::prove);
          return name;
        });
  }

  String follower() {
    String leader = leader();
    return running.keySet().stream().filter(name -> !name.equals(leader)).findFirst().orElseThrow();
  }

  WriteOutcome write(Write write) {
    long issuedTs = eventually(() -> this.<Long>ask(leader(), Database::prove));
    return eventually(
        () -> ask(leader(), (database, reply) -> database.write(write, issuedTs, reply)));
  }

  public long run(String sql, Object... arguments) {
    WriteOutcome outcome = write(Sql.whole(Sql.step(sql, arguments)));
    assertNull(outcome.error());
    return outcome.label();
  }

  /** Gives the backup's timestamp. */
  public long backUp(String name, long neededTs, Path target) throws IOException {
    try (Backup backup = running.get(name).backup(neededTs)) {
      ByteArrayOutputStream files = new ByteArrayOutputStream();
      backup.writeTo(files);
      Backup.save(new ByteArrayInputStream(files.toByteArray()), directory(name), target);
      return backup.closedTs();
    }
  }

  /** Reads at one replica, once it has reached the timestamp. */
  public String select(String name, long atLeastTs, String sql) {
    Fill fill =
        eventually(
            () ->
                ask(
                    name,
                    (database, reply) -> {
                      if (database.closedTs() < atLeastTs) {
                        reply.succeed(null);
                      } else {
                        database.read(Sql.call(sql), 0, reply);
                      }
                    }));
    return Sql.text(fill.rows());
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public void close() {
    stopAll();
    thread.shutdownNow();
  }
}
