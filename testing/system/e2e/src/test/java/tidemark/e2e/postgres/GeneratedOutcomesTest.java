package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.e2e.postgres.Pipelines.Group;
import tidemark.e2e.postgres.Pipelines.Kind;
import tidemark.e2e.postgres.ToldOutcomes.Entry;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;

/**
 * Sessions send random pipelines to a pool that is too small for them, and cancel or hang up in the
 * middle of some, while server processes die and the site is cut off. What each was told of a write
 * must be what PostgreSQL has.
 *
 * <p>{@code -Dseed} and {@code -Dseeds} choose the sessions. Their timing is the machine's, so a
 * failure prints the whole story of its session.
 */
class GeneratedOutcomesTest {
  private static final int POOL_SIZE = 4;
  private static final int SESSIONS_AT_ONCE = 10;

  /**
   * These come on top, with negative seeds. They read only in PostgreSQL, so no write is checked.
   */
  private static final int PASSING_SESSIONS_AT_ONCE = 2;

  private static final int PIPELINES_PER_SESSION = 8;

  /** A cancel, a full pool, a commit in doubt, and a loss that left no doubt. */
  private static final Set<String> ERRORS_TO_MEET = Set.of("57014", "53000", "08007", "57P01");

  private static final String BACKENDS =
      " FROM pg_stat_activity WHERE application_name = 'pipelines' AND state <> 'idle'";

  private final int firstSeed = Integer.getInteger("seed", 1);
  private final int seeds = Integer.getInteger("seeds", 120);
  private final AtomicInteger nextSeed = new AtomicInteger(firstSeed);
  private final AtomicInteger nextPassingSeed = new AtomicInteger(-firstSeed);
  private final Map<Integer, ToldOutcomes> sessions = new ConcurrentHashMap<>();
  private volatile boolean isOver;

  @Test
  void whatASessionIsToldOfAWriteIsWhatPostgresHas(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 10, POOL_SIZE, Pipelines.SCHEMA)) {
      fronted.trustEveryone();
      fronted.awaitLocal("SELECT count(*) FROM entry");
      try (ExecutorService threads = Executors.newCachedThreadPool()) {
        List<Future<?>> running = new ArrayList<>();
        for (int i = 0; i < SESSIONS_AT_ONCE + PASSING_SESSIONS_AT_ONCE; i++) {
          boolean readsInSite = i < SESSIONS_AT_ONCE;
          running.add(threads.submit(() -> playSessions(fronted.port(Fronted.FAR), readsInSite)));
        }
        running.add(threads.submit(() -> strike(fronted)));
        try {
          Eventually.within(
              Duration.ofSeconds(120 + 2L * seeds),
              "enough sessions, with every form of write and each of " + ERRORS_TO_MEET,
              () -> running.stream().anyMatch(Future::isDone) || isEnough());
        } finally {
          isOver = true;
        }
        for (Future<?> thread : running) {
          thread.get();
        }
      }
      Eventually.expect(
          "every transaction to end",
          () -> fronted.direct("SELECT count(*)" + BACKENDS).equals("0"));
      Map<Integer, List<Entry>> stored = entries(fronted);
      System.out.printf("%d sessions, %d commits, %s%n", sessions.size(), commits(), errors());
      assertEquals(
          List.of(),
          sessions.entrySet().stream()
              .map(it -> it.getValue().faults(stored.getOrDefault(it.getKey(), List.of())))
              .filter(faults -> !faults.isEmpty())
              .toList());
    }
  }

  private boolean isEnough() {
    Set<String> forms = new TreeSet<>();
    siteReaders().forEach(it -> forms.addAll(it.checkedForms));
    return siteReaders().count() >= seeds
        && commits() >= seeds
        && forms.containsAll(Pipelines.WRITES)
        && errors().containsAll(ERRORS_TO_MEET);
  }

  private Stream<ToldOutcomes> siteReaders() {
    return sessions.entrySet().stream().filter(it -> it.getKey() >= 0).map(Map.Entry::getValue);
  }

  private int commits() {
    return siteReaders().mapToInt(ToldOutcomes::commits).sum();
  }

  private Set<String> errors() {
    Set<String> errors = new TreeSet<>();
    sessions.values().forEach(it -> errors.addAll(it.errors));
    return errors;
  }

  private boolean playSessions(int port, boolean readsInSite) throws Exception {
    while (!isOver) {
      RawClient client;
      try {
        client = new RawClient(port, "app", "application_name", "pipelines", "app.mark", "0");
      } catch (IOException _) {
        // A site that is cut off may be unable to check a login.
        Thread.sleep(100);
        continue;
      }
      int seed = readsInSite ? nextSeed.getAndIncrement() : nextPassingSeed.decrementAndGet();
      ToldOutcomes told = new ToldOutcomes();
      try (client) {
        play(client, seed, told);
      } catch (SocketTimeoutException e) {
        throw new AssertionError("session " + seed + " hung:\n" + told.story(), e);
      } catch (IOException _) {
        // The site may end a session that has lost its server process.
      }
      told.lose();
      sessions.put(seed, told);
    }
    return true;
  }

  private static void play(RawClient client, int seed, ToldOutcomes told) throws Exception {
    Random random = new Random(new Random(seed).nextLong());
    Pipelines pipelines = new Pipelines(random, seed, seed >= 0);
    for (int i = 0; i < PIPELINES_PER_SESSION; i++) {
      for (Group group : pipelines.next()) {
        told.send(group);
        send(client, group.messages(), random);
        if (random.nextInt(3) == 0) {
          awaitAnswers(client, told);
        }
      }
      int mishap = random.nextInt(40);
      if (mishap < 6) {
        Thread.sleep(random.nextInt(60));
        if (mishap == 0) {
          return;
        }
        client.cancel();
      }
      awaitAnswers(client, told);
      while (told.isInBlock()) {
        told.send(new Group(true, List.of(new Pipelines.Statement(Kind.END, 0, "ROLLBACK"))));
        client.send(RawClient.query("ROLLBACK"));
        awaitAnswers(client, told);
      }
    }
  }

  /** Now and then the first part goes ahead, with a Flush. */
  private static void send(RawClient client, List<FramedMessage> messages, Random random)
      throws IOException, InterruptedException {
    int ahead = random.nextInt(5) == 0 ? random.nextInt(messages.size()) : 0;
    if (ahead > 0) {
      client.send(messages.subList(0, ahead).toArray(FramedMessage[]::new));
      client.send(FramedMessage.FLUSH);
      Thread.sleep(random.nextInt(30));
    }
    client.send(messages.subList(ahead, messages.size()).toArray(FramedMessage[]::new));
  }

  private static void awaitAnswers(RawClient client, ToldOutcomes told) throws IOException {
    while (told.awaitsAnswers()) {
      told.take(client.read());
    }
  }

  private boolean strike(Fronted fronted) throws Exception {
    Random random = new Random(firstSeed);
    for (int turn = 1; !isOver; turn++) {
      Thread.sleep(random.nextInt(300));
      if (turn % 40 == 10) {
        fronted.direct("BEGIN; LOCK entry IN SHARE MODE; SELECT pg_sleep(4); COMMIT");
      } else if (turn % 40 == 30) {
        fronted.cluster().fault("cut", "eu");
        Thread.sleep(random.nextInt(5_000));
        fronted.cluster().fault("heal");
      } else {
        fronted.direct(
            "SELECT pg_terminate_backend(pid) FROM (SELECT pid%s ORDER BY random() LIMIT 1) AS one"
                .formatted(BACKENDS));
      }
    }
    return true;
  }

  private static Map<Integer, List<Entry>> entries(Fronted fronted) throws SQLException {
    Map<Integer, List<Entry>> entries = new HashMap<>();
    try (Session admin = fronted.admin();
        Statement statement = admin.jdbc().createStatement();
        ResultSet row = statement.executeQuery("SELECT owner, number, mark FROM entry")) {
      while (row.next()) {
        entries
            .computeIfAbsent(row.getInt(1), _ -> new ArrayList<>())
            .add(new Entry(row.getInt(2), row.getInt(3)));
      }
    }
    return entries;
  }
}
