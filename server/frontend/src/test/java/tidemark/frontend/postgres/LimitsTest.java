package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.frontend.clients.Clients;

class LimitsTest extends WireTest {
  @Test
  void anOversizedMessageIsRefusedBeforeItsBodyComes() {
    assertEquals("E(54000)", client.raw(new byte[] {'Q', 0x10, 0, 0, 0}).send());
    assertFalse(client.channel.isOpen());
  }

  @Test
  void shortValuesCannotGrowWithoutBound() {
    String huge = "1e399";
    client.ask("CREATE TABLE n (id serial PRIMARY KEY, value numeric)");
    client.parse("s", "SELECT id FROM n WHERE value = ANY($1)");
    String array = "{" + (huge + ",").repeat(10_000) + "0}";
    assertEquals("1 E(54000) Z(I)", client.call("s", array).sync().send());
    client.query("COPY n (value) FROM STDIN").copyData((huge + "\n").repeat(10_000)).copyDone();
    assertEquals("G E(54000) Z(I)", client.send());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1e400",
        "1e131071",
        "1e-1001",
        "'1e131071'::numeric",
        "'{1,1e131071}'::numeric[]",
        "('1e' || '131071')::numeric",
        "1e399 * 10",
        "1e-1000 * 0.1",
        "round(1.5, 1001)"
      })
  void aNumericIsBoundedHoweverItIsMade(String expression) {
    assertTrue(client.ask("SELECT " + expression).endsWith("E(0A000) Z(I)"));
    assertTrue(client.lastError.contains("400 digits before the point"), client.lastError);
  }

  @Test
  void aSessionThatBeganBeforeItsNodeKnewItsDatabaseIsClosed() {
    backend.turnOutToBeAMirror();
    assertEquals("E(08006)", client.ask("SELECT name FROM hotels"));
    assertFalse(client.channel.isOpen());
  }

  @Test
  void connectionsAreCounted() {
    SqlPort small = port(1, 1 << 20);
    Wire first = Wire.connect(small);
    assertEquals("E(53300)", new Wire(small).startup().send());
    var _ = first.channel.close();
    assertEquals("1", Wire.connect(small).value("SELECT 1"));
  }

  @Test
  void aClientThatNeverLogsInIsDropped() {
    Wire silent = new Wire(port);
    silent.channel.advanceTimeBy(11, TimeUnit.SECONDS);
    silent.receive();
    assertFalse(silent.channel.isOpen());
  }

  @Test
  void statementsAndPortalsAreCounted() {
    for (int i = 0; i <= 10_000; i++) {
      client.parse("s" + i, "SELECT 1");
    }
    assertEquals("1 ".repeat(10_000) + "E(54000) Z(I)", client.sync().send());
    for (int i = 0; i <= 100; i++) {
      client.bind("p" + i, "s0");
    }
    assertEquals("2 ".repeat(100) + "E(54000) Z(I)", client.sync().send());
  }

  @Test
  void aClientThatNeverReadsIsNoLongerServedOrHeard() {
    backend.commit("UPDATE hotels SET name = '" + "x".repeat(10_000) + "'");
    client.channel.pipeline().addFirst(new NeverFlushes());
    for (int batches = 0; client.channel.config().isAutoRead(); batches++) {
      assertTrue(batches < 200, "the node reads without bound");
      for (int i = 0; i < 1000; i++) {
        client.query("SELECT * FROM hotels");
      }
      client.send();
    }
    assertTrue(Clients.unsentBytes(client.channel) < 256 << 10);
    assertTrue(backend.reads.size() < 10);
  }

  @Test
  void aPipelineGoesOnWhenItsOwnFlushMakesRoom() {
    backend.commit("UPDATE hotels SET name = '" + "x".repeat(5_000) + "'");
    client.parse("s", BY_ID).sync().send();
    for (int reads = 1; reads < 40; reads++) {
      for (int i = 0; i < reads; i++) {
        client.call("s", "1").sync();
      }
      assertEquals(reads, client.send().chars().filter(type -> type == 'Z').count());
    }
  }

  @Test
  void aWriteOnItsWayHomeCountsAsItsConnectionsMemory() {
    Wire writer = Wire.connect(port(10, 1 << 20));
    writer.parse("s", INSERT).sync().send();
    backend.holding = true;
    assertEquals("", writer.call("s", "7", "x".repeat(200_000)).sync().send());
    backend.release();
    assertEquals("2 C(INSERT 0 1) Z(I)", writer.receive());

    backend.holding = true;
    writer.call("s", "8", "x".repeat(400_000)).sync().send();
    assertFalse(writer.channel.isOpen());
  }

  @Test
  void theConnectionThatHoldsMostIsClosedWhenAllTogetherHoldTooMuch() {
    SqlPort small = port(10, 1 << 20);
    Wire greedy = Wire.connect(small);
    Wire modest = Wire.connect(small);
    greedy.raw(new byte[] {'Q', 0, 0x40, 0, 0}).raw(new byte[900_000]).send();
    byte[] query = modest.query("SELECT 1 --" + "x".repeat(200_000)).take();
    modest.raw(Arrays.copyOf(query, query.length - 1)).send();
    assertEquals("E(53200)", greedy.receive());
    assertFalse(greedy.channel.isOpen());
    assertEquals("T(?column?) D(1) C(SELECT 1) Z(I)", modest.raw(new byte[1]).send());
  }

  @Test
  void drainingLetsATransactionFinishAndThenCloses() {
    Wire busy = Wire.connect(port);
    busy.ask("BEGIN; DELETE FROM hotels");
    CompletableFuture<Void> drained = new CompletableFuture<>();
    port.clients.drain(() -> drained.complete(null));
    assertEquals("E(57P01)", client.receive());
    assertEquals("", busy.receive());
    assertFalse(drained.isDone());
    assertEquals("C(COMMIT) Z(I) E(57P01)", busy.ask("COMMIT"));
    assertTrue(drained.isDone());
  }

  private static final class NeverFlushes extends ChannelOutboundHandlerAdapter {
    @Override
    public void flush(ChannelHandlerContext context) {}
  }
}
