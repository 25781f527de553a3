package tidemark.bench.team;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidemark.bench.data.Database;
import tidemark.bench.model.Commit;
import tidemark.bench.model.Ledger;
import tidemark.bench.model.Model;
import tidemark.bench.model.Read;
import tidemark.bench.model.TextRows;
import tidemark.bench.model.Write;
import tidemark.bench.pg.Login;
import tidemark.bench.report.Scoreboard;
import tidemark.bench.workload.Fernway;
import tidemark.bench.workload.Workload;
import tidemark.testkit.FreePorts;

@Timeout(60)
class TeamTest {
  private static final Map<String, Double> QUARTER = Map.of("eu", 0.25);

  private final Fernway fernway = new Fernway(0.0002, 1);
  private final Scoreboard scoreboard = new Scoreboard();
  private final List<Generator> generators = new ArrayList<>();
  private final InetSocketAddress address;

  private record Generator(Team team, Model model, Ledger ledger, BlockingQueue<Commit> heard) {}

  TeamTest() throws IOException {
    address = new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one());
  }

  @AfterEach
  void close() throws IOException {
    for (Generator generator : generators) {
      generator.team().close();
    }
  }

  @Test
  void membersStartFromTheHubsStateWithSharesThatDoNotOverlap() throws Exception {
    Write booking = fernway.traffic(new SplittableRandom(1)).userWrite(5, Workload.FIRST_NEW_ID, 0);
    Generator hub = hub(3);
    hub.model().apply(booking.effect());
    hub.model().apply(fernway.raisePrices(fernway.hotels(), Fernway.BULK_NIGHTS).effect());
    member();
    Generator last = member();

    start();

    assertEquals(new Seat(2, Map.of("home", 1.0, "eu", 0.25), 7), last.team().seat());
    for (Read read : List.of(booking.readBack(), fernway.search(1, 10, 3))) {
      byte[] rows = last.model().answer(read, new TextRows());
      assertArrayEquals(hub.model().answer(read, new TextRows()), rows);
      assertFalse(Arrays.equals(new Model(fernway.cells()).answer(read, new TextRows()), rows));
    }
  }

  @Test
  void aMemberOutlivesItsRelayAndHearsWhatTheRelayHadPlanned() throws Exception {
    Generator hub = hub(3);
    Generator relay = member();
    Generator child = member();
    start();
    relay.ledger().plan(fernway.setPrice(1, 1, 111));
    commit(relay, 222, 100);
    assertHears(child, Commit.Kind.CONFIRMED, 222);

    relay.team().close();

    assertHears(hub, Commit.Kind.CONFIRMED, 222);
    commit(hub, 333, 200);
    assertHears(child, Commit.Kind.UNKNOWN, 111);
    assertEquals(200, assertHears(child, Commit.Kind.CONFIRMED, 333).ts());
    assertTrue(scoreboard.errorExamples().containsKey("lost generator"));
  }

  @Test
  void aGeneratorWithOtherOptionsIsRefused() throws Exception {
    hub(2);

    var refusal =
        assertThrows(IOException.class, () -> new Member(address, "other", QUARTER, _ -> {}));

    assertEquals("cannot join: the hub runs [run], not [other]", refusal.getMessage());
  }

  @Test
  void theStreamGoesToEachSiteOnce() {
    var roster = new Roster("run", 100, Map.of(), 0);
    List<List<String>> relays = new ArrayList<>();
    for (int i = 0; i < 15; i++) {
      for (String site : List.of("eu", "ap")) {
        relays.add(roster.admit(new Message.Hello("run", Map.of(site, 0.05), site + i)).relays());
      }
    }

    assertEquals(2, relays.stream().filter(List::isEmpty).count());
    assertEquals(List.of("ap4", "ap1", "ap0"), relays.getLast());
  }

  private Generator hub(int count) throws IOException {
    var plan = new Hub.Plan("run", Map.of("home", 1.0), 7, address, count, null, false, false);
    return add(new Hub(plan, new Database(address, Login.DEV, 1), fernway, scoreboard, _ -> {}));
  }

  private Generator member() throws Exception {
    return add(new Member(address, "run", QUARTER, _ -> {}));
  }

  private Generator add(Team team) {
    generators.add(
        new Generator(team, new Model(fernway.cells()), new Ledger(), new LinkedBlockingQueue<>()));
    return generators.getLast();
  }

  private void start() throws Exception {
    List<Callable<Instant>> preparations = new ArrayList<>();
    generators.forEach(each -> preparations.add(() -> each.team().prepare(each.model())));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Instant> start : threads.invokeAll(preparations)) {
        start.get();
      }
    }
    for (Generator each : generators) {
      each.team()
          .exchange(
              each.ledger(),
              chapter -> {
                each.ledger().saw(chapter.highestSeen());
                each.heard().addAll(chapter.commits());
              });
    }
  }

  private void commit(Generator generator, int cents, long ts) {
    Ledger ledger = generator.ledger();
    ledger.committed(ledger.sending(ledger.plan(fernway.setPrice(1, 1, cents))), ts);
  }

  private Commit assertHears(Generator generator, Commit.Kind kind, int cents)
      throws InterruptedException {
    Commit commit = generator.heard().take();
    assertEquals(kind, commit.kind());
    assertArrayEquals(fernway.setPrice(1, 1, cents).words(), commit.words());
    return commit;
  }
}
