package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import tidemark.builtin.database.MemoryDatabase;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.ByteReader;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.disk.DiskSettings;
import tidemark.feed.FeedServer;
import tidemark.feed.SiteFeed;
import tidemark.home.HomeLimits;
import tidemark.home.HomeServer;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.origin.Database;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.testkit.RecordedMetrics;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** A database and one far site, 250 ms away, under a simulated clock. */
final class Scene {
  static final String SITE = "ap";
  static final long ROUND_TRIP = 250 * Scheduler.MILLIS;

  /** A request's outcome, once it has one. */
  static final class Pending<T> implements Reply<T> {
    T value;
    SqlException error;

    @Override
    public void succeed(T result) {
      value = result;
    }

    @Override
    public void fail(SqlException failure) {
      error = failure;
    }
  }

  final World world = new World(1);
  final FeedServer feedServer;
  private final RecordedMetrics dbMetrics = new RecordedMetrics();
  private final Map<Integer, SimNode> processes = new HashMap<>();
  private final Map<Integer, SiteFeed> feeds = new HashMap<>();
  private final Map<Integer, CacheNode> caches = new HashMap<>();
  private final Map<Integer, Backend.LoopReader> loops = new HashMap<>();
  private final Map<Integer, RecordedMetrics> metrics = new HashMap<>();
  private final Function<SimNode, DiskSettings> disks;
  private final CacheSettings settings;
  private final List<Peer> replicas;
  final Backend direct;
  final SimNode db;
  private final int machines;
  private long writes;

  Scene(int nodes, CacheSettings settings, HomeLimits limits) {
    this(nodes, nodes, settings, limits);
  }

  /** Node {@code n} is on machine {@code n % machines}. */
  Scene(int nodes, int machines, CacheSettings settings, HomeLimits limits) {
    this(nodes, machines, settings, limits, _ -> null);
  }

  Scene(
      int nodes,
      int machines,
      CacheSettings settings,
      HomeLimits limits,
      Function<SimNode, DiskSettings> disks) {
    this.disks = disks;
    this.machines = machines;
    this.settings = settings;
    world.links().setRoundTrip(SITE, ROUND_TRIP);
    db = world.start(MemoryDatabase.NAME, "home");
    replicas = List.of(db.self());
    Database database = MemoryDatabase.start(db, db::wallMicros, world.newRandom(), dbMetrics);
    feedServer = new FeedServer(db, db, database, dbMetrics);
    direct =
        new HomeServer(db, db, database, dbMetrics, limits, feedServer::hurry)
            .backend(replicas, world.newRandom());
    for (int i = 0; i < nodes; i++) {
      start(i);
    }
    pass(3_000);
  }

  static Scene withRows(int nodes, long memoryBytes) {
    return withRows(nodes, nodes, memoryBytes);
  }

  static Scene withRows(int nodes, int machines, long memoryBytes) {
    return new Scene(
        nodes,
        machines,
        new CacheSettings(memoryBytes, Set.of(), Set.of(), true),
        HomeLimits.DEFAULT);
  }

  static Scene resultsOnly(int nodes) {
    return new Scene(
        nodes, new CacheSettings(1 << 24, Set.of(), Set.of(), false), HomeLimits.DEFAULT);
  }

  void start(int node) {
    start(node, settings);
  }

  void start(int node, CacheSettings settings) {
    start(node, settings, SITE);
  }

  void start(int node, CacheSettings settings, String site) {
    SimNode process =
        world.start(
            new Peer(site + "-" + node, site, "machine-%d:%d".formatted(node % machines, node)));
    SiteFeed feed = new SiteFeed(process, process, replicas, world.newRandom(), Metrics.NONE);
    processes.put(node, process);
    feeds.put(node, feed);
    metrics.put(node, new RecordedMetrics());
    caches.put(
        node,
        new CacheNode(
            process,
            process,
            process,
            feed,
            world.newRandom(),
            metrics(node),
            settings,
            disks.apply(process)));
    loops.put(node, cache(node).newLoopReader());
  }

  RecordedMetrics metrics(int node) {
    return metrics.get(node);
  }

  SimNode process(int node) {
    return processes.get(node);
  }

  CacheNode cache(int node) {
    return caches.get(node);
  }

  boolean isRelay(int node) {
    return feeds.get(node).isRelay();
  }

  long homeMicros() {
    return 1_800_000_000_000_000L + world.nowNanos() / 1_000;
  }

  void pass(long millis) {
    world.runFor(millis * Scheduler.MILLIS);
  }

  long databaseReads() {
    return (long) dbMetrics.value("tidemark_db_reads_total");
  }

  long forwardedReads() {
    return (long) dbMetrics.value("tidemark_home_requests_total", "site", SITE);
  }

  long rationedReads() {
    return (long) dbMetrics.value("tidemark_home_rationed_total", "site", SITE);
  }

  long fetchedRanges() {
    return (long) dbMetrics.value("tidemark_home_fetches_total", "site", SITE);
  }

  long fetchedBytes() {
    return (long) dbMetrics.value("tidemark_home_fetched_bytes_total", "site", SITE);
  }

  long summarizedTables() {
    return (long) dbMetrics.value("tidemark_log_summarized_tables", "site", SITE);
  }

  long readsShedByHome() {
    return (long) dbMetrics.value("tidemark_home_shed_total", "site", SITE);
  }

  static Call call(String sql) {
    return new Call(new Shape(sql, List.of()), Rows.encode(new Object[0]), "UTC", 0);
  }

  Pending<WriteOutcome> send(Backend backend, String sql) {
    Pending<WriteOutcome> outcome = new Pending<>();
    List<Write.Step> steps = List.of(new Write.Step(call(sql), List.of()));
    backend.write(
        new Write(new UUID(0, ++writes), 0, 0, List.of(), steps, Write.Ending.COMMIT), 0, outcome);
    return outcome;
  }

  Pending<WriteOutcome> sendAtHome(String sql) {
    return send(direct, sql);
  }

  long watermark(int node) {
    return feeds.get(node).watermark();
  }

  /** Commits at home, and gives the token. */
  long write(String sql) {
    WriteOutcome outcome = await(sendAtHome(sql));
    assertNull(outcome.error());
    return outcome.label();
  }

  void writeLater(String sql) {
    send(direct, sql);
  }

  ReadResult readAtHome(String sql) {
    Pending<ReadResult> result = new Pending<>();
    direct.read(new Read(call(sql), 0, 0, 0), 0, result);
    return await(result);
  }

  Pending<ReadResult> ask(int node, String sql, long token, long pinnedTs) {
    return ask(node, new Read(call(sql), token, Read.MAX_STALENESS_NANOS, pinnedTs));
  }

  Pending<ReadResult> ask(int node, Read read) {
    Pending<ReadResult> result = new Pending<>();
    if (!loops.get(node).tryRead(read, result)) {
      cache(node).read(read, 0, result);
    }
    return result;
  }

  ReadResult read(int node, String sql, long token) {
    return await(ask(node, sql, token, 0));
  }

  <T> T await(Pending<T> pending) {
    assertTrue(
        world.runUntil(
            () -> pending.value != null || pending.error != null, 5 * Scheduler.SECONDS));
    if (pending.error != null) {
      throw pending.error;
    }
    return pending.value;
  }

  /** The rows, as in {@code [[1, 10], [2, 20]]}. */
  static String text(ReadResult result) {
    List<List<Object>> rows = new ArrayList<>();
    for (ByteReader in = new ByteReader(result.rows().bytes()); in.remaining() > 0; ) {
      byte[] row = in.bytes();
      rows.add(Arrays.asList(Rows.decode(row, 0, row.length)));
    }
    return rows.toString();
  }

  /** 100 hotels in 10 cities, with 60 nights each at a price of 100 plus the hotel's number. */
  void loadHotels() {
    write("CREATE TABLE hotels (id int PRIMARY KEY, city int)");
    write("CREATE INDEX by_city ON hotels (city)");
    write(
        "CREATE TABLE nights (hotel int, night int, price int, rooms int, PRIMARY KEY (hotel, night))");
    for (int hotel = 0; hotel < 100; hotel++) {
      write("INSERT INTO hotels VALUES (%d, %d)".formatted(hotel, hotel % 10));
      List<String> rows = new ArrayList<>();
      for (int night = 0; night < 60; night++) {
        rows.add("(%d, %d, %d, 5)".formatted(hotel, night, 100 + hotel));
      }
      write("INSERT INTO nights VALUES " + String.join(", ", rows));
    }
    pass(2_500);
  }

  static String price(int hotel, int night) {
    return "SELECT price FROM nights WHERE hotel = %d AND night = %d".formatted(hotel, night);
  }

  static String cheapest(int city, int night) {
    return """
        SELECT h.id, sum(n.price) AS total FROM hotels h JOIN nights n ON n.hotel = h.id
        WHERE h.city = %d AND n.night BETWEEN %d AND %d GROUP BY h.id ORDER BY total, h.id LIMIT 1"""
        .formatted(city, night, night + 1);
  }
}
