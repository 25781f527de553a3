package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.builtin.session.Sessions;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.frontend.clients.Clients;

/** What would keep an event loop for long is cut up, or done elsewhere. */
class CostlyStatementsTest extends WireTest {
  private static final String ANY = "SELECT count(*) FROM hotels WHERE id = ANY($1)";
  private static final String IDS = "{" + "7,".repeat(40_000) + "1}";
  private static final String COSTLY = "SELECT length(repeat('ab', 1000000))";

  private final ArrayDeque<Runnable> parserTasks = new ArrayDeque<>();

  private Wire withErrands() {
    SqlPort own = port(10, 1 << 30);
    own.parseOn((_, work) -> parserTasks.add(work));
    return Wire.connect(own);
  }

  private String afterErrands(Wire wire) {
    List<String> heard = new ArrayList<>(List.of(wire.send()));
    assertFalse(parserTasks.isEmpty());
    while (!parserTasks.isEmpty()) {
      parserTasks.remove().run();
      heard.add(wire.receive());
    }
    heard.removeIf(String::isEmpty);
    return String.join(" ", heard);
  }

  @Test
  void aLookAheadLeavesTheLoopAndStillSendsTheTransactionWhole() {
    Sessions slow =
        new Sessions(
            backend, () -> nowNanos += Scheduler.MILLIS / 10, () -> 1, new SplittableRandom());
    Wire wire = Wire.connect(new SqlPort(slow, new Clients(10, 1 << 30, Metrics.NONE), null));
    int[] writesSeenByOthers = {-1};
    wire.channel
        .pipeline()
        .fireChannelRead(Unpooled.wrappedBuffer(wire.query(inserts(200)).take()));
    wire.channel.eventLoop().execute(() -> writesSeenByOthers[0] = backend.writes.size());
    wire.channel.pipeline().fireChannelReadComplete();
    String heard = "";
    for (int turns = 0; turns < 1_000 && !heard.endsWith("Z(I)"); turns++) {
      heard = wire.receive();
    }
    assertEquals(0, writesSeenByOthers[0]);
    assertEquals(1, backend.writes.size());
    assertEquals("203", hotelCount());
  }

  private static String inserts(int count) {
    return IntStream.range(10, 10 + count)
        .mapToObj("INSERT INTO hotels VALUES (%d, 'x');"::formatted)
        .collect(Collectors.joining());
  }

  @Test
  void longArraysAreReadElsewhereAndTheirTransactionStaysWhole() {
    Wire wire = withErrands();
    wire.run(INSERT, "7", "x").run(ANY, IDS).run(ANY, IDS).sync();
    assertEquals(
        "1 2 C(INSERT 0 1)" + " 1 2 D(2) C(SELECT 1)".repeat(2) + " Z(I)", afterErrands(wire));
    assertEquals(1, backend.writes.size());
  }

  @Test
  void aBadLongArrayFailsInItsTurnAndCommitsNothing() {
    Wire wire = withErrands();
    wire.run(INSERT, "7", "x").run(ANY, IDS.replace("1}", "x}")).sync();
    assertEquals("1 2 C(INSERT 0 1) 1 E(22P02) Z(I)", afterErrands(wire));
    assertEquals("3", hotelCount());
  }

  @Test
  void catalogQueriesRunElsewhere() {
    Wire wire = withErrands();
    String tables = "SELECT count(*) FROM pg_class WHERE relname = 'hotels'";
    wire.run(INSERT, "7", "x").run(tables).run(tables).sync();
    assertEquals(
        "1 2 C(INSERT 0 1)" + " 1 2 D(1) C(SELECT 1)".repeat(2) + " Z(I)", afterErrands(wire));
    assertEquals(1, backend.writes.size());
  }

  @Test
  void anErrandThatHasWaitedTooLongIsRefused() {
    Wire wire = withErrands();
    assertEquals("1", wire.run(ANY, IDS).sync().send());
    nowNanos += 3 * Scheduler.SECONDS;
    parserTasks.remove().run();
    assertEquals("E(53000) Z(I)", wire.receive());
  }

  @Test
  void aCostlyQueryOfNoTableIsRunLikeAnyRead() {
    assertEquals("4", client.value("SELECT length(repeat('ab', 2))"));
    assertTrue(backend.reads.isEmpty());
    assertEquals("2000000", client.value(COSTLY));
    assertEquals(1, backend.reads.size());
    assertTrue(client.ask(inserts(1) + COSTLY).contains("D(2000000)"));
    assertEquals(2, backend.writes.getFirst().steps().size());
  }

  @Test
  void aCostlyQueryThatNeedsItsSessionHasALimit() {
    assertEquals("E(54000) Z(I)", client.ask("SELECT current_user, length(repeat('ab', 5000000))"));
  }

  @Test
  void theViewOfQueriesHasALimit() {
    String count =
        "SELECT (SELECT count(*) FROM tidemark.queries), count(*) FROM generate_series(1, 900000000)";
    assertEquals("E(54000) Z(I)", client.ask(count));
  }

  @Test
  void onlyThoseWhoHaveTakenLongTurnsWaitAfterOne() {
    long millis = Scheduler.MILLIS;
    LongTurns loop = new LongTurns();
    LongTurns.Taker light = loop.new Taker();
    LongTurns.Taker heavy = loop.new Taker();
    LongTurns.Taker other = loop.new Taker();
    light.onTurn(0, millis);
    heavy.onTurn(millis, 50 * millis);
    other.onTurn(100 * millis, 140 * millis);
    assertEquals(0, light.delayNanos(140 * millis));
    assertEquals(40 * millis, heavy.delayNanos(140 * millis));
    assertEquals(0, heavy.delayNanos(180 * millis));
    other.onTurn(6_000 * millis, 6_040 * millis);
    assertEquals(0, heavy.delayNanos(6_040 * millis));
  }
}
