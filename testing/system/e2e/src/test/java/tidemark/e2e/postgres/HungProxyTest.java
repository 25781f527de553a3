package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** A proxy before PostgreSQL hangs between a write and the commit that home holds for it. */
class HungProxyTest {
  private static final String WRITE = "UPDATE t SET v = 'stranded'";
  private static final String WRITERS =
      """
      SELECT count(*) FROM pg_stat_activity
      WHERE query ~ 'stranded' AND backend_xid IS NOT NULL AND wait_event = 'ClientRead'
      """;

  private LinedHome home;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    home = LinedHome.startWithARow(dir, WRITE);
  }

  @AfterEach
  void stop() throws IOException {
    home.line().heal();
    home.close();
  }

  @Test
  void theOtherHomeNodesFreeTheRowOfAQuery() throws Exception {
    home.line().hangAfterNextOf(home.pids(), /* isOfAll= */ false);
    assertRowIsFreed(30, query(WRITE));
  }

  @Test
  void theOtherHomeNodesFreeTheRowOfAnExtendedQuery() throws Exception {
    home.line().hangAfterNextOf(home.pids(), /* isOfAll= */ false);
    assertRowIsFreed(30, parse("", WRITE), bind("", ""), execute("", 0), FramedMessage.SYNC);
  }

  @KnownBug(failsWith = "lock timeout")
  void aRowIsFreedThoughTheProxyHangsForAll() throws Exception {
    home.line().hangAfterNextOf(home.pids(), /* isOfAll= */ true);
    assertRowIsFreed(10, query(WRITE));
  }

  private void assertRowIsFreed(int seconds, FramedMessage... request) throws Exception {
    Fronted fronted = home.fronted();
    AtomicReference<Future<String>> error = new AtomicReference<>(sendAside(request));
    Eventually.expect(
        "the write",
        () -> {
          boolean hasFailed = error.get().isDone();
          boolean hasRun = !fronted.direct(WRITERS).equals("0");
          if (hasFailed && !hasRun) {
            error.set(sendAside(request));
          }
          return hasRun;
        });
    assertDoesNotThrow(
        () -> fronted.direct("SET lock_timeout = '%ss'; DELETE FROM t".formatted(seconds)));
    assertEquals("08007", error.get().get());
  }

  private Future<String> sendAside(FramedMessage... request) {
    FutureTask<String> error =
        new FutureTask<>(
            () -> {
              try (RawClient client = home.connect()) {
                client.send(request);
                return valuesIn(client.until("E"));
              }
            });
    Thread.ofVirtual().start(error);
    return error;
  }
}
