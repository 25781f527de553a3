package tidemark.bench;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tidemark.bench.data.Database;
import tidemark.bench.model.Model;
import tidemark.bench.model.Read;
import tidemark.bench.model.TextRows;
import tidemark.bench.model.Write;
import tidemark.bench.pg.Call;
import tidemark.bench.pg.Login;
import tidemark.bench.pg.PoolSettings;
import tidemark.bench.pg.Reply;
import tidemark.bench.pg.Request;
import tidemark.bench.pg.SitePool;
import tidemark.bench.pg.Sql;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Result;
import tidemark.bench.report.Series;
import tidemark.bench.workload.DataSet;
import tidemark.bench.workload.Fernway;
import tidemark.bench.workload.Workload;
import tidemark.testkit.Postgres;

/** The models and the client, judged by a database that shares no code with them. */
class AgainstPostgresTest {
  private static final Login LOGIN = new Login("tidemark", "postgres");

  private static Postgres postgres;
  private static InetSocketAddress address;
  private static EventLoopGroup group;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    postgres = Postgres.start();
    address = new InetSocketAddress(InetAddress.getLoopbackAddress(), postgres.port());
    group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  }

  @AfterAll
  static void stop() throws IOException {
    if (postgres != null) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
      postgres.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fernway", "brokerage", "tracker"})
  void theModelAgreesAfterEveryWriteAndSoDoesOneRebuiltFromTheDatabase(String name)
      throws Exception {
    var data = new DataSet(name, 0.0001, 5);
    var database = new Database(address, LOGIN, 2);
    database.load(data, _ -> {});
    Workload workload = data.create();
    var random = new SplittableRandom(1);
    Workload.Traffic traffic = workload.traffic(random);
    SitePool pool = connect(workload.statements());
    var model = new Model(workload.cells());
    List<Read> reads = new ArrayList<>();

    for (int ts = 1; ts <= 1500; ts++) {
      int user = 1 + random.nextInt(50);
      Write write =
          ts % 3 == 0
              ? traffic.userWrite(user, Workload.FIRST_NEW_ID + ts, 0)
              : traffic.homeWrite(0);
      if (ts % 7 == 0) {
        write = traffic.batch(1 + random.nextInt(Workload.MAX_BATCH_ROWS), 0);
      }
      if (ts % 11 == 0) {
        Write failing = traffic.failingWrite(0);
        var error = assertInstanceOf(Reply.Failed.class, send(pool, failing.calls()).join());
        assertEquals(failing.failsWith(), error.code());
        model.apply(workload.write(failing.words()).effect());
        assertAgrees(pool, model, workload.load(failing));
      }
      assertAgrees(pool, model, workload.load(write));
      if (ts % 500 == 0 && workload instanceof Fernway fernway) {
        write = fernway.raisePrices(fernway.hotels() / 2, Fernway.BULK_NIGHTS);
      }
      assertInstanceOf(Reply.Answered.class, send(pool, write.calls()).join());
      model.apply(workload.write(write.words()).effect());
      if (ts % 10 == 0) {
        assertSurveysCover(workload, write, model);
      }
      reads.add(traffic.read(user, 0));
      assertAgrees(pool, model, reads.getLast());
    }

    var rebuilt = new Model(workload.cells());
    database.survey(workload, rebuilt);
    reads.forEach(read -> assertAgrees(pool, rebuilt, read));
    group.execute(pool::close);
  }

  @Test
  void aBlockedRequestHoldsUpNoOther() throws Exception {
    var blocked = new Sql("blocked", "SELECT pg_advisory_xact_lock(1)");
    var quick = new Sql("quick", "SELECT 1");
    SitePool pool = connect(List.of(blocked, quick));
    List<CompletableFuture<Reply>> waiting;
    try (Connection holder = LOGIN.connect(address)) {
      holder.createStatement().execute("SELECT pg_advisory_lock(1)");
      // More than a pool opens at first.
      waiting = IntStream.range(0, 40).mapToObj(_ -> send(pool, List.of(blocked.with()))).toList();

      assertInstanceOf(
          Reply.Answered.class, send(pool, List.of(quick.with())).get(30, TimeUnit.SECONDS));
      assertTrue(waiting.stream().noneMatch(CompletableFuture::isDone));
    }
    waiting.forEach(reply -> assertInstanceOf(Reply.Answered.class, reply.join()));
    group.execute(pool::close);
  }

  @Test
  void aRunPassesAgainOnChangedDataAndFailsOnAWrongRow() throws Exception {
    new Database(address, LOGIN, 1).load(new DataSet("fernway", 0.0002, 9), _ -> {});
    assertEquals(0, bench());
    assertEquals(0, bench("--orm", "--failing=30"));
    Result result = Result.read(folder.resolve("result.json"));
    assertTrue(result.verdict().right() > 0);
    assertEquals(0, result.verdict().skipped());
    Operations all = result.timed().select(_ -> true);
    assertTrue(
        all.countBy(Series::kind).keySet().containsAll(List.of("load", "duplicate", "excessive")));
    assertEquals(0, all.outcome("23505").count() + all.outcome("25P02").count());

    try (Connection connection = LOGIN.connect(address)) {
      connection.createStatement().execute("UPDATE hotels SET stars = stars + 1");
    }

    assertEquals(1, bench());
    assertTrue(
        Result.read(folder.resolve("result.json"))
            .verdict()
            .examples()
            .getFirst()
            .contains("FROM hotels"));
  }

  @Test
  void aWriteThatHadToFailIsAWrongAnswerAndAnEarlierLayoutIsLoadedAgain() throws Exception {
    var database = new Database(address, LOGIN, 1);
    database.load(new DataSet("fernway", 0.0002, 9), _ -> {});
    database.execute("ALTER TABLE nights DROP CONSTRAINT nights_free_rooms_check");
    assertEquals(1, bench("--failing=100", "--read-rate=0"));

    database.execute("DELETE FROM bench_data WHERE workload LIKE '% layout %'");
    assertEquals(0, bench("--failing=100"));
  }

  @Test
  void loadingLeavesSomeoneElsesTableAlone() throws Exception {
    var login = new Login(LOGIN.user(), "template1");
    try (Connection connection = login.connect(address)) {
      connection.createStatement().execute("CREATE TABLE users AS SELECT 7 AS id");
      var database = new Database(address, login, 1);

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThrows(
            SQLException.class, () -> database.load(new DataSet("fernway", 0.0001, 1), _ -> {}));
      }

      assertTrue(
          connection.createStatement().executeQuery("SELECT FROM users WHERE id = 7").next());
    }
  }

  private static void assertSurveysCover(Workload workload, Write write, Model model)
      throws SQLException {
    var found = new Model(workload.cells());
    try (Connection connection = LOGIN.connect(address)) {
      for (Workload.Survey survey : workload.surveys(write)) {
        Database.survey(connection, survey, found);
      }
    }
    assertArrayEquals(model.inspect(write.effect()), found.inspect(write.effect()));
  }

  private int bench(String... more) {
    Stream<String> usual =
        Stream.of(
            "--site=home=127.0.0.1:" + postgres.port(),
            "--database=postgres",
            "--scale=0.0002",
            "--seed=9",
            "--warm-up=0",
            "--duration=2",
            "--read-rate=300",
            "--write-rate=100",
            "--connections=8",
            "--out=" + folder.resolve("result.json"));
    return new CommandLine(new BenchCommand())
        .setOverwrittenOptionsAllowed(true)
        .setOut(new PrintWriter(new StringWriter()))
        .execute(Stream.concat(usual, Stream.of(more)).toArray(String[]::new));
  }

  private static void assertAgrees(SitePool pool, Model model, Read read) {
    var answer = assertInstanceOf(Reply.Answered.class, send(pool, List.of(read.call())).join());
    assertEquals(
        new String(answer.rows(), StandardCharsets.UTF_8),
        new String(model.answer(read, new TextRows()), StandardCharsets.UTF_8),
        read.call().toString());
  }

  private static SitePool connect(List<Sql> statements) throws InterruptedException {
    var pool =
        new SitePool(
            Map.of("postgres", address),
            new PoolSettings(LOGIN, statements, 50, 1),
            group.next(),
            new SplittableRandom(1));
    group.execute(() -> pool.maintain(System.nanoTime()));
    for (int attempt = 0;
        attempt < 1000 && send(pool, List.of()).join() instanceof Reply.Failed;
        attempt++) {
      Thread.sleep(20);
    }
    return pool;
  }

  private static CompletableFuture<Reply> send(SitePool pool, List<Call> calls) {
    var reply = new CompletableFuture<Reply>();
    group.execute(
        () -> pool.send(new Request(calls, 0, false, true, System.nanoTime(), reply::complete)));
    return reply;
  }
}
