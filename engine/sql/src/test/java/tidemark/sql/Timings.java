package tidemark.sql;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tidemark.core.KeyRange;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;
import tidemark.sql.planner.Statements;

/**
 * Prints the time and allocation of the SQL layer's hot paths, on one thread. It is a program, not
 * a test. The rows lie in small sorted arrays, and "ranges alone" is the part spent in finding
 * them.
 */
final class Timings {
  private static final int CALLS = 64;
  private static final int ROUNDS = 201;
  private static final long ROUND_NANOS = 5_000_000;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Hotels hotels = new Hotels();
  private final Map<String, IntUnaryOperator> cases = new LinkedHashMap<>();
  private final Map<KeyRange, byte[][]> ranges = new HashMap<>();
  private long checksum;

  public static void main(String[] arguments) {
    new Timings().run();
  }

  private void run() {
    hotels.run(
        """
        TRUNCATE hotels, nights;
        INSERT INTO hotels SELECT h, h % 20, 'Hotel number ' || h, h % 5 FROM generate_series(1, 2000) h;
        INSERT INTO nights SELECT h, date '2027-01-01' + d, 50 + (h * 7919 + d * 31) % 20011 / 100.0, (h + d) % 40
          FROM generate_series(1, 2000) h, generate_series(0, 29) d""");
    String stay =
        "SELECT night, price, rooms FROM nights WHERE hotel_id = $1 AND night >= $2 AND night < $3";
    query("point read", i -> hotels.tables.call("SELECT * FROM hotels WHERE id = $1", 200 + i));
    query("4 nights", i -> hotels.tables.call(stay, 200 + i, "2027-01-05", "2027-01-09"));
    query(
        "city search",
        i -> hotels.tables.call(Hotels.SEARCH, i % 20, "2027-01-05", "2027-01-09", 4));
    text("text of a point read", "SELECT id, name, stars FROM hotels WHERE id = 12345");
    text(
        "the same with a token",
        "/* tidemark.token=1800000000000000 */ SELECT id, name, stars FROM hotels WHERE id = 12345");
    text(
        "text of a search",
        Hotels.SEARCH
            .replace("$1", "7")
            .replace("$2", "'2027-01-05'")
            .replace("$3", "'2027-01-09'")
            .replace("$4", "4"));
    cases.put(
        "SET of a token", i -> Statements.simple("SET tidemark.token = '1800000000000000'").size());
    // The cases take turns, so that the compiler sees a mix, as it does in a node.
    Map<String, List<double[]>> results = new LinkedHashMap<>();
    for (int round = 0; round < ROUNDS; round++) {
      cases.forEach(
          (name, work) -> results.computeIfAbsent(name, _ -> new ArrayList<>()).add(time(work)));
    }
    results.forEach(
        (name, rounds) -> {
          rounds.sort(Comparator.comparingDouble(each -> each[0]));
          double[] median = rounds.get(ROUNDS / 2);
          System.out.printf(
              "%-32s median %8.0f ns, best %8.0f ns, %7.0f bytes%n",
              name, median[0], rounds.getFirst()[0], median[1]);
        });
    System.out.println("checksum " + checksum);
  }

  private void query(String name, IntFunction<Call> make) {
    List<Call> calls = IntStream.range(0, CALLS).mapToObj(make).toList();
    Query query = (Query) hotels.tables.plan(calls.getFirst().shape());
    List<List<Scanned>> read = new ArrayList<>();
    for (Call call : calls) {
      read.add(new ArrayList<>());
      query.execute(call, this::scan, read.getLast());
    }
    cases.put(name, i -> query.execute(calls.get(i), this::scan, new ArrayList<>()).count());
    cases.put(name + ", ranges alone", i -> walk(read.get(i)));
  }

  private void text(String name, String sql) {
    cases.put(name, i -> hotels.call(sql).arguments().length);
  }

  private int walk(List<Scanned> read) {
    int bytes = 0;
    for (Scanned each : read) {
      for (RowCursor rows = scan(each.range(), false); rows.next(); ) {
        bytes += rows.length();
      }
    }
    return bytes;
  }

  private RowCursor scan(KeyRange range, boolean descending) {
    byte[][] rows =
        ranges.computeIfAbsent(
            range, _ -> hotels.tables.entries(range).values().toArray(byte[][]::new));
    return MemoryTables.cursor(Arrays.asList(rows).iterator());
  }

  private double[] time(IntUnaryOperator work) {
    long bytes = THREADS.getCurrentThreadAllocatedBytes();
    long start = THREADS.getCurrentThreadCpuTime();
    long count = 0;
    while (THREADS.getCurrentThreadCpuTime() - start < ROUND_NANOS) {
      for (int i = 0; i < CALLS; i++, count++) {
        checksum += work.applyAsInt(i);
      }
    }
    double nanos = (double) (THREADS.getCurrentThreadCpuTime() - start);
    return new double[] {
      nanos / (double) count,
      (double) (THREADS.getCurrentThreadAllocatedBytes() - bytes) / (double) count
    };
  }
}
