package tidemark.rows;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.log.BulkChange;
import tidemark.log.Frame;
import tidemark.log.LogCheck;
import tidemark.log.ProvenResult;
import tidemark.log.RowChange;
import tidemark.origin.Slice;
import tidemark.results.LogView;
import tidemark.results.ResultKey;
import tidemark.results.ResultStore;
import tidemark.sql.Call;
import tidemark.sql.Scanned;
import tidemark.sql.patch.Ranking;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;

/**
 * Prints the thread CPU time of queries and of log following over held rows that far exceed the
 * processor's caches. It is a program, not a test. Its argument is the number of hotels. A second
 * one, a number of searches a second, times skewed searches with kept results under 3,000 writes a
 * second. The word {@code bulk} in its place times what follows an update of all hotels.
 */
final class Timings {
  private static final int NIGHTS = 365;
  private static final int HOTELS_PER_CITY = 100;
  private static final int TICKETS_PER_HOTEL = 50;
  private static final int WRITES_PER_FRAME = 60;
  private static final int FRAMES_PER_SECOND = 300;
  private static final String SEARCH =
      """
      SELECT h.id, h.name, sum(n.price) AS total FROM hotels h JOIN nights n ON n.hotel = h.id
      WHERE h.city = $1 AND n.night >= $2 AND n.night < $3 AND n.rooms > 0
      GROUP BY h.id, h.name HAVING count(*) = $4 ORDER BY total, h.id LIMIT 20""";
  private static final String CHEAPEST =
      "SELECT night, price FROM nights WHERE hotel = $1 ORDER BY price LIMIT 10";
  private static final int ROUNDS = 300;
  private static final long FIRST_NIGHT = 10_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** {@code prepare} is not timed, and gives work worth {@code units} of what is reported. */
  private record Case(String name, int batch, int units, Supplier<Runnable> prepare) {}

  private final MemoryTables tables = new MemoryTables();
  private final SplittableRandom random = new SplittableRandom(1);
  private final int hotels;
  private final LogView log;
  private final HeldRows all;
  private final HeldRows some;
  private final ResultStore cheapest = new ResultStore(1 << 26);
  private long ts = 1;

  private Timings(int hotels) {
    this.hotels = hotels;
    tables.execute("CREATE TABLE hotels (id int PRIMARY KEY, city int, name text, address text)");
    tables.execute("CREATE INDEX ON hotels (city)");
    tables.execute(
        "CREATE TABLE nights (hotel int, night int, price int, rooms int, PRIMARY KEY (hotel, night))");
    tables.execute("CREATE TABLE tickets (name text PRIMARY KEY, title text)");
    log = new LogView(ts, tables.catalog(), 64 << 20, System::nanoTime);
    all = new HeldRows(log.changes());
    some = new HeldRows(log.changes());
    int cities = hotels / HOTELS_PER_CITY;
    for (long city = 0; city < cities; city++) {
      long id = city;
      hold(
          all,
          index("hotels", 1),
          Keys.of(city),
          Keys.of(city + 1),
          HOTELS_PER_CITY,
          i ->
              entry(
                  Keys.of(id, id + (long) i * cities),
                  id + (long) i * cities,
                  id,
                  "Hotel number " + i,
                  i + " Long Street"));
    }
    for (long hotel = 0; hotel < hotels; hotel++) {
      long id = hotel;
      for (HeldRows rows : hotel / 16 % 10 == 0 ? List.of(all, some) : List.of(all)) {
        hold(
            rows,
            index("nights", 0),
            Keys.of(hotel),
            Keys.of(hotel + 1),
            NIGHTS,
            i ->
                entry(
                    Keys.of(id, FIRST_NIGHT + i),
                    id,
                    FIRST_NIGHT + i,
                    price(),
                    random.nextLong(20)));
      }
      long first = hotel * TICKETS_PER_HOTEL;
      hold(
          all,
          index("tickets", 0),
          Keys.of(ticket(first)),
          Keys.of(ticket(first + TICKETS_PER_HOTEL)),
          TICKETS_PER_HOTEL,
          i -> entry(Keys.of(ticket(first + i)), ticket(first + i), "The lamp flickers"));
    }
  }

  public static void main(String[] arguments) {
    Timings timings = new Timings(Integer.parseInt(arguments[0]));
    if (arguments.length > 1 && arguments[1].equals("bulk")) {
      timings.runBulk();
    } else if (arguments.length > 1) {
      timings.runKept(Integer.parseInt(arguments[1]));
    } else {
      timings.run();
    }
  }

  private void runBulk() {
    IntStream.range(0, 30_000).forEach(_ -> search().run());
    KeyRange nights = new KeyRange(index("nights", 0), Keys.of(0L), Keys.of((long) hotels));
    Call update =
        tables.call(
            "UPDATE nights SET price = price + 1 WHERE hotel < $1 AND night < $2",
            (long) hotels,
            FIRST_NIGHT + 300);
    for (int round = 1; round <= 6; round++) {
      BulkChange bulk = new BulkChange(ts + 1, 4, List.of(nights), List.of(), update);
      long arrival = nanosOf(() -> log.apply(Frame.of(ts, ++ts, List.of(bulk)), all::apply));
      long[] searches =
          Stream.generate(this::search).limit(40).mapToLong(Timings::nanosOf).toArray();
      long rest = nanosOf(() -> all.index(nights.indexId()).gaps(nights, 0));
      System.out.printf(
          "arrival %6d us; first search %6d us, the next 39 %5d us each; all other pages %4d ms%n",
          arrival / 1000,
          searches[0] / 1000,
          Arrays.stream(searches).skip(1).sum() / 39_000,
          rest / 1_000_000);
    }
  }

  private static long nanosOf(Runnable work) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    work.run();
    return THREADS.getCurrentThreadCpuTime() - startNanos;
  }

  private void runKept(int searchesPerSecond) {
    ResultStore results = new ResultStore(2L << 30);
    int perFrame = searchesPerSecond / FRAMES_PER_SECOND;
    for (int round = 1; round <= 12; round++) {
      long nanos = 0;
      int[] outcomes = new int[3];
      for (int i = 0; i < 4 * FRAMES_PER_SECOND; i++) {
        frame(all, 3_000 / FRAMES_PER_SECOND, this::skewedHotel).run();
        List<Call> calls = Stream.generate(this::skewedSearch).limit(perFrame).toList();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        calls.forEach(call -> outcomes[serve(call, results)]++);
        nanos += THREADS.getCurrentThreadCpuTime() - startNanos;
      }
      System.out.printf(
          "%6d ns a search; hits, patches and runs %s; %d MB%n",
          nanos / IntStream.of(outcomes).sum(), Arrays.toString(outcomes), results.bytes() >> 20);
    }
  }

  /** Gives 0 for a hit, 1 for a patch and 2 for a whole run. */
  private int serve(Call call, ResultStore results) {
    Query query = log.frontier().query(call);
    ResultKey key = new ResultKey(query, call);
    ProvenResult kept = results.get(key);
    List<byte[]> touched =
        kept == null ? null : kept.touchedRows(new LogCheck(log.frontier().point()));
    if (touched != null && touched.isEmpty()) {
      return 0;
    }
    HeldSnapshot snapshot = snapshot();
    ProvenResult patched =
        touched == null ? null : kept.patched(touched, snapshot, ts, snapshot::changedTs);
    if (patched != null) {
      results.put(key, patched);
      return 1;
    }
    List<Scanned> scanned = new ArrayList<>();
    Ranking ranking = query.ranker().run(call, snapshot, scanned);
    results.put(key, new ProvenResult(query, call, ranking, scanned, ts, ts, snapshot.cost()));
    return 2;
  }

  private long skewedHotel() {
    return (long) (hotels * Math.pow(random.nextDouble(), 1 / 0.3));
  }

  private Call skewedSearch() {
    long city = (long) Math.pow(2.0 * hotels / HOTELS_PER_CITY, random.nextDouble()) / 2;
    long night = checkIn();
    long stay = 1 + random.nextLong(7);
    return tables.call(SEARCH, city, night, night + stay, stay);
  }

  private void run() {
    List<Case> cases =
        List.of(
            new Case("a write, all rows held", 10, WRITES_PER_FRAME, () -> frame(all)),
            new Case("a write, a tenth held", 10, WRITES_PER_FRAME, () -> frame(some)),
            new Case("4 nights", 500, 1, this::stay),
            new Case("city search", 30, 1, this::search),
            new Case("top 10 of 365", 50, 1, () -> query(CHEAPEST, random.nextLong(hotels))),
            new Case("top 10 of 365, patched", 50, 1, this::patchOfCheapest),
            new Case("row by a long text key", 500, 1, this::ticket));
    Map<String, List<Long>> results = new LinkedHashMap<>();
    for (int round = 0; round < 2 * ROUNDS; round++) {
      for (Case each : cases) {
        List<Runnable> work = Stream.generate(each.prepare).limit(each.batch).toList();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        work.forEach(Runnable::run);
        long nanos = (THREADS.getCurrentThreadCpuTime() - startNanos) / each.batch / each.units;
        if (round >= ROUNDS) {
          results.computeIfAbsent(each.name, _ -> new ArrayList<>()).add(nanos);
        }
      }
    }
    results.forEach(
        (name, nanos) -> {
          nanos.sort(null);
          System.out.printf(
              "%-24s median %7d ns, best %7d ns%n", name, nanos.get(ROUNDS / 2), nanos.getFirst());
        });
  }

  private Runnable frame(HeldRows rows) {
    return frame(rows, WRITES_PER_FRAME, () -> random.nextLong(hotels));
  }

  private Runnable frame(HeldRows rows, int count, LongSupplier hotel) {
    long afterTs = ts;
    List<RowChange> writes = Stream.generate(() -> write(hotel.getAsLong())).limit(count).toList();
    Frame frame = Frame.of(afterTs, ts, writes);
    return () -> log.apply(frame, rows::apply);
  }

  private RowChange write(long hotel) {
    long night = checkIn();
    byte[] key = Keys.of(hotel, night);
    byte[] row = Rows.encode(new Object[] {hotel, night, price(), random.nextLong(20)});
    RowChange.IndexKeys keys = new RowChange.IndexKeys(index("nights", 0), key, key);
    return new RowChange(++ts, Keys.partition(key), 4, List.of(keys), row, row);
  }

  private Runnable stay() {
    long night = checkIn();
    return query(
        "SELECT night, price, rooms FROM nights WHERE hotel = $1 AND night >= $2 AND night < $3",
        random.nextLong(hotels),
        night,
        night + 4);
  }

  private Runnable search() {
    long night = checkIn();
    return query(SEARCH, random.nextLong(hotels / HOTELS_PER_CITY), night, night + 4, 4);
  }

  private Runnable patchOfCheapest() {
    long hotel = random.nextLong(hotels);
    Call call = tables.call(CHEAPEST, hotel);
    serve(call, cheapest);
    frame(all, 2, () -> hotel).run();
    return () -> serve(call, cheapest);
  }

  private Runnable ticket() {
    long number = random.nextLong((long) hotels * TICKETS_PER_HOTEL);
    return query("SELECT title FROM tickets WHERE name = $1", ticket(number));
  }

  private Runnable query(String sql, Object... arguments) {
    Call call = tables.call(sql, arguments);
    Query query = (Query) tables.plan(call.shape());
    return () -> {
      HeldSnapshot snapshot = snapshot();
      if (query.execute(call, snapshot, new ArrayList<>()).count() == 0) {
        throw new IllegalStateException("no rows for " + sql);
      }
    };
  }

  private HeldSnapshot snapshot() {
    return all.snapshot(log.frontier().point(), log.provenTs(), () -> false, _ -> true);
  }

  private long checkIn() {
    return FIRST_NIGHT + Math.min(NIGHTS - 8, (long) (30 * random.nextExponential()));
  }

  private long price() {
    return 4_000 + random.nextLong(30_000);
  }

  private static String ticket(long number) {
    return "example.com/tickets/" + (100_000_000 + number);
  }

  private int index(String table, int position) {
    return tables.catalog().table(table).indexes().get(position).id();
  }

  private static byte[] entry(byte[] key, Object... row) {
    return new ByteWriter().bytes(key).bytes(Rows.encode(row)).toBytes();
  }

  private void hold(
      HeldRows rows, int indexId, byte[] low, byte[] high, int count, IntFunction<byte[]> entry) {
    ByteWriter entries = new ByteWriter();
    IntStream.range(0, count).mapToObj(entry).forEach(entries::raw);
    rows.install(new Slice(new KeyRange(indexId, low, high), ts, entries.toBytes()), 0);
  }
}
