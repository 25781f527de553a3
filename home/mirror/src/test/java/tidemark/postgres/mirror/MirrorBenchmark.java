package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.Scheduler;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.stream.StreamLimits;

/**
 * Measures one home node in front of a PostgreSQL on this machine.
 *
 * <pre>MirrorBenchmark URL copy|follow|cost|large|repair [SIZE...]</pre>
 *
 * <p>The database must be one that can be thrown away, and {@code pgbench} must be on the path.
 * Every run ends by comparing the mirror with PostgreSQL. Probes come 60 times a second, as from
 * six sites.
 */
public final class MirrorBenchmark {
  private static final String SUMMARY = "SELECT count(*), sum(rooms), sum(price) FROM nights";
  private static final long PROBE_NANOS = Scheduler.SECONDS / 60;
  private static final int SECONDS = Integer.getInteger("seconds", 15);

  private final String address;
  private final PostgresUrl url;
  private final Link link;
  private final Path folder = Files.createTempDirectory("tidemark-mirror");
  private volatile Home home;

  /** When the newest probe that has been answered was sent. */
  private volatile long provedNanos;

  private MirrorBenchmark(String address) throws IOException, SQLException {
    this.address = address;
    url = PostgresUrl.parse(address);
    link = Link.open(url);
    link.execute("SET search_path = public");
    Thread.ofPlatform().daemon().start(this::probe);
  }

  public static void main(String[] args) throws Exception {
    MirrorBenchmark benchmark = new MirrorBenchmark(args[0]);
    int[] sizes = Arrays.stream(args).skip(2).mapToInt(Integer::parseInt).toArray();
    switch (args[1]) {
      case "copy" -> benchmark.copy(sizes[0], sizes[1]);
      case "follow" -> benchmark.follow(sizes);
      case "cost" -> benchmark.cost(sizes[0]);
      case "large" -> benchmark.large(sizes);
      case "repair" -> benchmark.repair(sizes[0]);
      default -> throw new IllegalArgumentException(args[1]);
    }
    System.exit(0);
  }

  private void copy(int rows, int secondaryIndexes) throws Exception {
    load(rows, 0);
    for (String column : List.of("price", "night").subList(0, secondaryIndexes)) {
      link.executePatiently("CREATE INDEX ON nights (" + column + ")");
    }
    for (int run = 0; run < 3; run++) {
      double seconds = start();
      System.out.printf("%,d rows in %.1f s: %,.0f a second%n", rows, seconds, rows / seconds);
      checkAndStop();
    }
  }

  /**
   * Lag is from a commit's confirmation until the store has closed its token, with nobody asking.
   */
  private void follow(int[] rates) throws Exception {
    load(1_000_000, 200);
    start();
    for (int rate : rates) {
      long sealsBefore = home.count("postgres_seals");
      CompletableFuture<Double> load = pgbench(rate);
      List<Double> lags = new ArrayList<>();
      while (!load.isDone()) {
        link.execute("UPDATE small1 SET c1 = c1 + 1");
        long startNanos = System.nanoTime();
        long token =
            link.one("SELECT (pg_current_wal_insert_lsn() - '0/0')::int8", row -> row.getLong(1))
                + 1;
        while (home.closedTs() < token) {
          LockSupport.parkNanos(Scheduler.MILLIS);
        }
        lags.add((System.nanoTime() - startNanos) / 1e6);
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(20 * Scheduler.MILLIS));
      }
      Collections.sort(lags);
      System.out.printf(
          "%,.0f commits/s, %d seals/s: lag p50 %.0f, p99 %.0f, most %.0f ms%n",
          load.join(),
          (home.count("postgres_seals") - sealsBefore) / SECONDS,
          lags.get(lags.size() / 2),
          lags.get(lags.size() * 99 / 100),
          lags.getLast());
    }
    checkAndStop();
  }

  private void cost(int tables) throws Exception {
    load(1_000_000, tables - 1);
    for (int run = 0; run < 3; run++) {
      Installation.remove(link, _ -> {});
      double alone = pgbench(0).join();
      start();
      Thread.sleep(Duration.ofSeconds(6));
      double idle = serverCores("", () -> Thread.sleep(Duration.ofSeconds(SECONDS)));
      CompletableFuture<Double> followed = pgbench(0);
      double busy = serverCores("WHERE application_name LIKE 'tidemark%'", followed::join);
      System.out.printf(
          "idle %.1f%% of a core; %,.0f commits/s alone, %,.0f followed, with %.0f%% of a core for us%n",
          100 * idle, alone, followed.join(), 100 * busy);
      checkAndStop();
    }
  }

  private void large(int[] sizes) throws Exception {
    load(4_000_000, 1);
    start();
    for (int rows : sizes) {
      long startNanos = System.nanoTime();
      long oursBefore = cpuNanos(processes("WHERE application_name LIKE 'tidemark-%'"));
      CompletableFuture<Void> update =
          MirrorTest.inBackground(
              () -> {
                link.executePatiently(
                    "UPDATE nights SET price = price + 1 WHERE hotel < " + rows / 100);
                double updateSeconds = (System.nanoTime() - startNanos) / 1e9;
                home.prove();
                boolean isKept = home.select("SELECT 1 FROM nights LIMIT 1") != null;
                home.awaitServed("SELECT 1 FROM nights LIMIT 1");
                System.out.printf(
                    "%,d rows: updated in %.1f s, %s after %.1f s; ",
                    rows,
                    updateSeconds,
                    isKept ? "followed" : "served again",
                    (System.nanoTime() - startNanos) / 1e9);
                return null;
              });
      long oldestNanos = 0;
      long unprovedMillis = 0;
      for (int after = 0; after < 100; after += update.isDone() ? 1 : 0) {
        Thread.sleep(10);
        long ageNanos = System.nanoTime() - provedNanos;
        oldestNanos = Math.max(oldestNanos, ageNanos);
        // What a site 250 ms away has left of its two seconds.
        unprovedMillis += ageNanos > 1_600 * Scheduler.MILLIS ? 10 : 0;
      }
      update.join();
      System.out.printf(
          "oldest proof %.2f s, none fresh for %d ms; sender %.1f CPU s%n",
          oldestNanos / 1e9,
          unprovedMillis,
          (cpuNanos(processes("WHERE application_name LIKE 'tidemark-%'")) - oursBefore) / 1e9);
    }
    checkAndStop();
  }

  private void repair(int rows) throws Exception {
    load(rows, 1);
    System.out.printf("copied in %.1f s%n", start());
    long startNanos = System.nanoTime();
    link.copying()
        .copyOut("COPY nights TO STDOUT (FORMAT binary)", OutputStream.nullOutputStream());
    System.out.printf("PostgreSQL sends it in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    measureSelfCheck();
    timeUntilServed(
        "a lost slot",
        """
        SELECT pg_terminate_backend(active_pid, 5000), pg_drop_replication_slot(slot_name)
        FROM pg_replication_slots
        """);
    timeUntilServed("VACUUM FULL", "VACUUM FULL nights");
    timeUntilServed("300,000 rows", "UPDATE nights SET price = price + 1 WHERE hotel < 3000");
    timeUntilServed("3M rows", "UPDATE nights SET price = price + 1 WHERE hotel < 30000");
    checkAndStop();
  }

  /** Only the connections that read tables end transactions with COMMIT. */
  private void measureSelfCheck() throws Exception {
    Wait.until("the check to begin", () -> home.count("postgres_compared_rows") > 100);
    Map<Long, Long> nanosByProcess = new HashMap<>();
    long rowsBefore = home.count("postgres_compared_rows");
    Map<Long, Long> before = new HashMap<>();
    processes("").forEach(each -> before.put(each.pid(), cpuNanos(List.of(each))));
    for (int i = 0; i < SECONDS * 5; i++) {
      Thread.sleep(200);
      for (ProcessHandle each : processes("WHERE query = 'COMMIT'")) {
        long nanos = cpuNanos(List.of(each)) - before.getOrDefault(each.pid(), 0L);
        nanosByProcess.merge(each.pid(), nanos, Math::max);
      }
    }
    System.out.printf(
        "the self-check reads %,d rows a second, for %.2f%% of a core%n",
        (home.count("postgres_compared_rows") - rowsBefore) / SECONDS,
        nanosByProcess.values().stream().mapToLong(Long::longValue).sum() / 1e7 / SECONDS);
  }

  private void timeUntilServed(String event, String sql) throws SQLException {
    long rowsBefore = home.count("postgres_repaired_rows");
    long startNanos = System.nanoTime();
    link.executePatiently(sql);
    long doneNanos = System.nanoTime();
    home.awaitServed("SELECT 1 FROM nights LIMIT 1");
    System.out.printf(
        "%s: took %.1f s, served %.1f s after that, %,d rows repaired%n",
        event,
        (doneNanos - startNanos) / 1e9,
        (System.nanoTime() - doneNanos) / 1e9,
        home.count("postgres_repaired_rows") - rowsBefore);
  }

  private void load(int rows, int smallTables) throws Exception {
    Installation.remove(link, _ -> {});
    link.executePatiently("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    link.executePatiently(
        """
        CREATE TABLE nights AS SELECT g / 100 hotel, date '2027-01-01' + g %% 100 night,
          (50 + g %% 977)::numeric(8, 2) price, g %% 9 rooms, 'rate ' || g %% 13 plan,
          g %% 2 = 0 refundable, now() changed
        FROM generate_series(0, %d) g;
        ALTER TABLE nights ADD PRIMARY KEY (hotel, night)
        """
            .formatted(rows - 1));
    String columns =
        IntStream.range(1, 10)
            .mapToObj(i -> ", c" + i + " int DEFAULT 0")
            .collect(Collectors.joining());
    for (int i = 1; i <= smallTables; i++) {
      link.execute(
          "CREATE TABLE small%1$d (id int PRIMARY KEY %2$s); CREATE INDEX ON small%1$d (c2); INSERT INTO small%1$d VALUES (1)"
              .formatted(i, columns));
    }
    link.executePatiently("VACUUM ANALYZE nights");
  }

  /** Gives the seconds from its start until every table is served. */
  private double start() throws IOException {
    long startNanos = System.nanoTime();
    StreamLimits limits =
        new StreamLimits(
            Integer.getInteger("tableRows", StreamLimits.DEFAULT.tableRows()),
            StreamLimits.DEFAULT.heldBytes(),
            Long.getLong("backlogNanos", StreamLimits.DEFAULT.backlogNanos()));
    home =
        new Home(
            Files.createTempDirectory(folder, "run"),
            1,
            new MirrorSettings(url, TableFilter.ALL, limits));
    Wait.until(
        "every table",
        () -> {
          MirrorStatus status = home.status();
          return !status.tables().isEmpty()
              && status.count(MirrorStatus.State.SERVED) == status.tables().size();
        });
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private void checkAndStop() throws Exception {
    String expected =
        link.one(
            SUMMARY, row -> row.getString(1) + "," + row.getString(2) + "," + row.getString(3));
    assertEquals(expected, home.awaitServed(SUMMARY));
    Home stopped = home;
    home = null;
    stopped.close();
    Installation.remove(link, _ -> {});
    new ProcessBuilder("find", folder.toString(), "-mindepth", "1", "-delete").start().waitFor();
  }

  private void probe() {
    while (true) {
      LockSupport.parkNanos(PROBE_NANOS);
      long sentNanos = System.nanoTime();
      Home current = home;
      if (current != null) {
        current.proveLater(() -> provedNanos = sentNanos);
      }
    }
  }

  /** Durable updates of one row each, at a rate or with 0 flat out. Gives the rate achieved. */
  private CompletableFuture<Double> pgbench(int rate) throws IOException {
    Path script =
        Files.writeString(
            folder.resolve("update.sql"),
            """
            \\set hotel random(0, 9999)
            \\set night random(0, 99)
            UPDATE nights SET rooms = rooms + 1 WHERE hotel = :hotel AND night = date '2027-01-01' + :night::int;
            """);
    List<String> command =
        new ArrayList<>(
            List.of("pgbench", "-n", "-Mprepared", "-c48", "-j4", "-T" + SECONDS, "-f" + script));
    command.addAll(rate == 0 ? List.of(address) : List.of("-R" + rate, address));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return process
        .onExit()
        .thenApply(
            _ ->
                process
                    .inputReader()
                    .lines()
                    .filter(line -> line.startsWith("tps = "))
                    .map(line -> Double.parseDouble(line.split(" ", -1)[2]))
                    .findFirst()
                    .orElseThrow());
  }

  private double serverCores(String which, AutoCloseable during) throws Exception {
    List<ProcessHandle> processes = processes(which);
    long startNanos = System.nanoTime();
    long before = cpuNanos(processes);
    during.close();
    return (cpuNanos(processes) - before) / (double) (System.nanoTime() - startNanos);
  }

  private List<ProcessHandle> processes(String which) throws SQLException {
    return link.list("SELECT pid FROM pg_stat_activity " + which, row -> row.getLong(1)).stream()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .toList();
  }

  private static long cpuNanos(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(each -> each.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }
}
