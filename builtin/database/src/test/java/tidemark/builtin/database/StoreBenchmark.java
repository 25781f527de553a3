package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertNull;
import static tidemark.builtin.database.Sql.step;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.ratis.util.FileUtils;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Reply;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.origin.Database;
import tidemark.origin.Extract;
import tidemark.origin.Layout;
import tidemark.origin.Write;
import tidemark.origin.Write.Ending;
import tidemark.origin.WriteOutcome;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;

/**
 * Times the database alone, with its replicas in this process and no client protocol.
 *
 * <p>Arguments: a directory that does not exist, the number of replicas, the rows to load, and then
 * any of {@code commits=RATE}, {@code flood=CLIENTS}, {@code bulk=ROWS}, {@code reserving=ROWS} (a
 * bulk update that cannot be rebased), {@code fetch} and {@code failover}.
 */
final class StoreBenchmark {
  private static final int NIGHTS = 365;
  private static final int LOADERS = Integer.getInteger("loaders", 8);
  private static final int ROWS_PER_PART = 20_000;
  private static final int ROWS_PER_COPY = 200_000;
  private static final long RUN_NANOS = Long.getLong("seconds", 10) * Scheduler.SECONDS;

  private final DiskCluster cluster;
  private final int rows;
  private final SplittableRandom random = new SplittableRandom();
  private final Histogram waits = new Histogram(3);
  private Database database;
  private long errors;

  private StoreBenchmark(DiskCluster cluster, int rows) {
    this.cluster = cluster;
    this.rows = rows;
  }

  public static void main(String[] arguments) throws IOException {
    Path root = Files.createDirectory(Path.of(arguments[0]));
    try (DiskCluster cluster = new DiskCluster(root, Integer.parseInt(arguments[1]))) {
      cluster.cacheBytes = 512 << 20;
      cluster.startAll();
      StoreBenchmark benchmark = new StoreBenchmark(cluster, Integer.parseInt(arguments[2]));
      benchmark.load();
      for (String task : List.of(arguments).subList(3, arguments.length)) {
        benchmark.run(task);
      }
    } finally {
      FileUtils.deleteFully(root);
    }
  }

  private void run(String task) throws IOException {
    database = cluster.running.get(cluster.leader()).database();
    String[] words = task.split("=", -1);
    System.out.print(task + ": ");
    switch (words[0]) {
      case "commits" -> commit(Integer.parseInt(words[1]), rows, after(RUN_NANOS));
      case "flood" -> flood(Integer.parseInt(words[1]));
      case "bulk" -> bulk(Integer.parseInt(words[1]), "");
      case "reserving" -> bulk(Integer.parseInt(words[1]), " RETURNING 1");
      case "fetch" -> fetch();
      case "failover" -> failOver();
      default -> throw new IllegalArgumentException(task);
    }
  }

  private void load() {
    cluster.run(
        "CREATE TABLE nights (hotel int, night int, price int, rooms int, PRIMARY KEY (hotel, night))");
    String leader = cluster.leader();
    long start = System.nanoTime();
    AtomicLong next = new AtomicLong();
    Runnable loader =
        () -> {
          for (int from; (from = (int) next.getAndAdd(ROWS_PER_COPY)) < rows; ) {
            copy(leader, from, Math.min(rows, from + ROWS_PER_COPY));
          }
        };
    IntStream.range(0, LOADERS)
        .mapToObj(_ -> CompletableFuture.runAsync(loader, Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
    System.out.printf("load: %,.0f rows/s%n", rows / seconds(start));
  }

  private void copy(String leader, int from, int to) {
    UUID id = UUID.randomUUID();
    for (int part = 0, first = from; first < to; part++, first += ROWS_PER_PART) {
      int end = Math.min(to, first + ROWS_PER_PART);
      List<byte[]> values =
          IntStream.range(first, end)
              .mapToObj(
                  i ->
                      Rows.encode(
                          new Object[] {
                            (long) i / NIGHTS, (long) i % NIGHTS, Keys.mix(i) & 0x7FFF, 9L
                          }))
              .toList();
      Call call =
          new Call(
              Sql.call("INSERT INTO nights VALUES ($1, $2, $3, $4)").shape(),
              values.getFirst(),
              "UTC",
              0);
      Write write =
          Sql.part(
              id,
              part,
              end == to ? Ending.COMMIT : Ending.STAY_OPEN,
              new Write.Step(call, values.subList(1, values.size())));
      assertNull(
          cluster
              .<WriteOutcome>ask(leader, (db, reply) -> db.write(write, db.closedTs(), reply))
              .error());
    }
  }

  private void update(int amongRows, long dueNanos, Runnable then) {
    int row = random.nextInt(amongRows);
    Write.Step step =
        step(
            "UPDATE nights SET price = $3 WHERE hotel = $1 AND night = $2",
            row / NIGHTS,
            row % NIGHTS,
            random.nextInt(30_000));
    database.write(
        Sql.part(new UUID(random.nextLong(), random.nextLong()), 0, Ending.COMMIT, step),
        database.closedTs(),
        Reply.of(
            outcome -> {
              waits.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1_000);
              errors += outcome.error() == null ? 0 : 1;
              then.run();
            },
            _ -> errors++));
  }

  /** Open loop: each wait counts from when its write was due. */
  private void commit(int perSecond, int amongRows, BooleanSupplier isOver) {
    long start = System.nanoTime();
    for (long sent = 0; !isOver.getAsBoolean(); LockSupport.parkNanos(100_000)) {
      long first = sent;
      long end = (System.nanoTime() - start) * perSecond / Scheduler.SECONDS;
      sent = end;
      cluster.execute(
          () -> {
            for (long i = first; i < end; i++) {
              update(amongRows, start + i * Scheduler.SECONDS / perSecond, () -> {});
            }
          });
    }
    report(seconds(start));
  }

  private void flood(int clients) {
    BooleanSupplier isOver = after(RUN_NANOS);
    Runnable client =
        new Runnable() {
          @Override
          public void run() {
            if (!isOver.getAsBoolean()) {
              update(rows, System.nanoTime(), this);
            }
          }
        };
    IntStream.range(0, clients).forEach(_ -> cluster.execute(client));
    while (!isOver.getAsBoolean()) {
      LockSupport.parkNanos(10 * Scheduler.MILLIS);
    }
    report(RUN_NANOS / 1e9);
  }

  /** One large update, while 10,000 small ones a second hit the same rows. */
  private void bulk(int count, String suffix) {
    CompletableFuture<Void> done =
        CompletableFuture.runAsync(
            () -> {
              long start = System.nanoTime();
              cluster.run(
                  "UPDATE nights SET price = price + 1 WHERE hotel < $1" + suffix, count / NIGHTS);
              System.out.printf("%.2f s; meanwhile and for 1 s after, ", seconds(start));
              LockSupport.parkNanos(Scheduler.SECONDS);
            },
            Thread.ofPlatform()::start);
    commit(10_000, count, done::isDone);
    done.join();
  }

  private void fetch() {
    String leader = cluster.leader();
    int indexId =
        cluster
            .<Catalog>ask(leader, (db, reply) -> reply.succeed(db.catalog()))
            .requireTable("nights")
            .primaryKey()
            .id();
    long start = System.nanoTime();
    Layout layout = cluster.ask(leader, (db, reply) -> db.layout(indexId, reply));
    System.out.printf("layout of %d splits in %.3f s; ", layout.splits().size(), seconds(start));
    start = System.nanoTime();
    long bytes = 0;
    for (int i = 1; i < layout.splits().size(); i++) {
      List<KeyRange> block =
          List.of(new KeyRange(indexId, layout.splits().get(i - 1), layout.splits().get(i)));
      bytes +=
          cluster.<byte[]>ask(
                  leader,
                  (db, reply) ->
                      db.fetch(
                          Extract.Batch.ofRows(block, 1 << 20),
                          extracts -> extracts.getFirst().slice().entries(),
                          reply))
              .length;
    }
    System.out.printf(
        "one block at a time, %,.0f rows/s, %.0f MB/s%n",
        rows / seconds(start), bytes / 1e6 / seconds(start));
  }

  private void failOver() throws IOException {
    String old = cluster.leader();
    DiskDatabase leader = cluster.running.remove(old);
    long start = System.nanoTime();
    leader.setUnreachable(cluster.running.keySet());
    cluster.running.values().forEach(replica -> replica.setUnreachable(Set.of(old)));
    long label = cluster.run("UPDATE nights SET price = 1 WHERE hotel = 0 AND night = 0");
    System.out.printf("%.3f s from the cut to the next commit%n", seconds(start));
    leader.close();
    cluster.running.values().forEach(replica -> replica.setUnreachable(Set.of()));
    cluster.start(old);
    cluster.select(old, label, "SELECT 1");
  }

  private void report(double seconds) {
    LockSupport.parkNanos(300 * Scheduler.MILLIS);
    CompletableFuture.runAsync(
            () -> {
              System.out.printf(
                  "%,.0f commits/s, p50 %.1f ms, p90 %.1f ms, p99 %.1f ms, max %.1f ms, %d errors%n",
                  waits.getTotalCount() / seconds,
                  waits.getValueAtPercentile(50) / 1e3,
                  waits.getValueAtPercentile(90) / 1e3,
                  waits.getValueAtPercentile(99) / 1e3,
                  waits.getMaxValue() / 1e3,
                  errors);
              waits.reset();
              errors = 0;
            },
            cluster)
        .join();
  }

  private static BooleanSupplier after(long nanos) {
    long end = System.nanoTime() + nanos;
    return () -> System.nanoTime() > end;
  }

  private static double seconds(long sinceNanos) {
    return (System.nanoTime() - sinceNanos) / 1e9;
  }
}
