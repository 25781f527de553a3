package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.origin.Backend;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.WriteOutcome;
import tidemark.sql.planner.MemoryTables;

/**
 * Real threads read from one cache while the simulated node applies the log under them. Each
 * different answer is then compared with plain tables, replayed to its label.
 */
class ThreadedReadsTest {
  private static final int READERS = 4;
  private static final int ROUNDS = 400;
  private static final int HOTELS = 40;
  private static final int NIGHTS = 60;
  private static final int BUSY_NIGHTS = 4;
  private static final int MAX_ANSWERS_EACH = 200_000;

  private record Seen(String sql, long label, String rows) {}

  private final Scene scene = Scene.withRows(1, 1 << 26);
  private final NavigableMap<Long, List<String>> commits = new TreeMap<>();
  private volatile long newestTs;
  private volatile boolean done;

  @Test
  void everyAnswerIsRightAtItsLabel() throws Exception {
    load();
    SplittableRandom random = new SplittableRandom(1);
    List<Seen> seen = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(READERS)) {
      List<Future<Set<Seen>>> readers =
          IntStream.range(0, READERS).mapToObj(seed -> threads.submit(() -> read(seed))).toList();
      try {
        IntStream.range(0, ROUNDS).forEach(_ -> writeSome(random));
      } finally {
        done = true;
      }
      for (Future<Set<Seen>> reader : readers) {
        seen.addAll(reader.get());
      }
    }
    assertTrue(seen.stream().map(Seen::label).distinct().count() > ROUNDS / 4);
    assertTrue(scene.metrics(0).value("tidemark_patches_total") > 0);
    compare(seen);
  }

  private void load() {
    commit("CREATE TABLE hotels (id int PRIMARY KEY, city int)");
    commit("CREATE INDEX ON hotels (city)");
    commit(
        "CREATE TABLE nights (hotel int, night int, price int, note text, PRIMARY KEY (hotel, night))");
    commit(
        "INSERT INTO hotels SELECT h, h / 30 FROM generate_series(0, %d) h".formatted(HOTELS - 1));
    commit(
        "INSERT INTO nights SELECT h, n, 1000 + h * n, 'new' FROM generate_series(0, %d) h, generate_series(0, %d) n"
            .formatted(HOTELS - 1, NIGHTS - 1));
    scene.pass(2_500);
    SplittableRandom random = new SplittableRandom(2);
    IntStream.range(0, 40).forEach(_ -> scene.read(0, query(random), 0));
    scene.pass(3_000);
  }

  private void commit(String sql) {
    commits.put(scene.write(sql), new ArrayList<>(List.of(sql)));
  }

  private void writeSome(SplittableRandom random) {
    List<String> writes = IntStream.range(0, 12).mapToObj(_ -> write(random)).toList();
    List<Scene.Pending<WriteOutcome>> outcomes = writes.stream().map(scene::sendAtHome).toList();
    for (int i = 0; i < writes.size(); i++) {
      WriteOutcome outcome = scene.await(outcomes.get(i));
      assertNull(outcome.error());
      if (outcome.results().getFirst().rowCount() > 0) {
        commits.computeIfAbsent(outcome.label(), _ -> new ArrayList<>()).add(writes.get(i));
      }
    }
    scene.pass(20);
    newestTs = scene.watermark(0);
  }

  private static String write(SplittableRandom random) {
    int hotel = random.nextInt(HOTELS);
    int night = random.nextInt(BUSY_NIGHTS);
    String row = " WHERE hotel = %d AND night = %d".formatted(hotel, night);
    int choice = random.nextInt(1_000);
    if (choice < 3) {
      return "UPDATE nights SET price = price + 1";
    }
    if (choice < 80) {
      return "DELETE FROM nights" + row;
    }
    if (choice < 300) {
      return "INSERT INTO nights VALUES (%d, %d, 999, '%s') ON CONFLICT (hotel, night) DO UPDATE SET note = excluded.note"
          .formatted(hotel, night, "x".repeat(random.nextInt(600)));
    }
    return "UPDATE nights SET price = %d".formatted(1_000 + random.nextInt(3_000)) + row;
  }

  private static String query(SplittableRandom random) {
    int hotel = random.nextInt(HOTELS);
    int night = random.nextInt(BUSY_NIGHTS);
    return switch (random.nextInt(5)) {
      case 0 -> Scene.price(hotel, night);
      case 1 ->
          "SELECT night, price, note FROM nights WHERE hotel = %d AND night < 5".formatted(hotel);
      case 2 ->
          "SELECT night, price FROM nights WHERE hotel = %d ORDER BY night DESC".formatted(hotel);
      case 3 ->
          "SELECT count(*), sum(price) FROM nights WHERE hotel BETWEEN %d AND %d"
              .formatted(hotel, hotel + 3);
      default -> Scene.cheapest(0, night);
    };
  }

  private Set<Seen> read(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Backend.LoopReader loop = scene.cache(0).newLoopReader();
    Set<Seen> seen = new HashSet<>();
    while (!done && seen.size() < MAX_ANSWERS_EACH) {
      long ts = newestTs;
      String sql = query(random);
      long token = random.nextBoolean() ? ts : 0;
      long pinnedTs = random.nextInt(8) == 0 ? ts : 0;
      Scene.Pending<ReadResult> answer = new Scene.Pending<>();
      if (loop.tryRead(
          new Read(Scene.call(sql), token, Read.MAX_STALENESS_NANOS, pinnedTs), answer)) {
        assertNull(answer.error);
        assertTrue(answer.value.label() >= token);
        seen.add(new Seen(sql, answer.value.label(), Scene.text(answer.value)));
      }
    }
    return seen;
  }

  private void compare(List<Seen> seen) {
    seen.sort(Comparator.comparingLong(Seen::label));
    MemoryTables tables = new MemoryTables();
    Map<String, String> expected = new TreeMap<>();
    for (Seen one : seen) {
      while (!commits.isEmpty() && commits.firstKey() <= one.label) {
        commits.pollFirstEntry().getValue().forEach(tables::execute);
        expected.clear();
      }
      assertEquals(
          expected.computeIfAbsent(one.sql, sql -> tables.execute(sql).toString()),
          one.rows,
          one::toString);
    }
  }
}
