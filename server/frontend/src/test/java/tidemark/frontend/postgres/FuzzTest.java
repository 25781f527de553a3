package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Damaged conversations must end in an ordinary error, and leave the node serving. */
class FuzzTest extends WireTest {
  private static final int SEEDS = Integer.getInteger("fuzz.seeds", 3000);

  private static final List<Consumer<Wire>> MESSAGES =
      List.of(
          wire -> wire.parse("s", BY_ID),
          wire -> wire.parse("", INSERT),
          wire -> wire.bind("p", "s", "1"),
          wire -> wire.call("s", "2"),
          wire -> wire.call("", "8", "x"),
          wire -> wire.run("SELECT * FROM hotels"),
          wire -> wire.run("BEGIN"),
          wire -> wire.run("COMMIT"),
          wire -> wire.run("COPY hotels FROM STDIN"),
          wire -> wire.run("DISCARD ALL"),
          wire -> wire.describe('S', "s"),
          wire -> wire.describe('P', "p"),
          wire -> wire.describe('P', ""),
          wire -> wire.execute("p", 1),
          wire -> wire.execute("", 1),
          wire -> wire.close('S', "s"),
          wire -> wire.close('P', "p"),
          wire -> wire.query("BEGIN; SET TimeZone = 'Asia/Tokyo'; DELETE FROM hotels WHERE id = 8"),
          wire -> wire.query("ROLLBACK; SELECT set_config('tidemark.token', '1', false) IS NULL"),
          wire -> wire.query("CREATE TABLE t (a int PRIMARY KEY); SELECT * FROM t; DROP TABLE t"),
          wire -> wire.query("COPY hotels FROM STDIN CSV; COPY hotels TO STDOUT"),
          wire -> wire.copyData("8,\"a\"\"\r\nb\"\r\n"),
          wire -> wire.copyData("8\t\\x41\\101\\n\n\\.\n"),
          Wire::copyDone,
          Wire::flush,
          Wire::sync,
          Wire::sync,
          Wire::sync);

  @Test
  void noBytesCauseAnInternalError() {
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      backend.reset();
      Wire wire = new Wire(port);
      byte[] bytes = conversation(wire.startup("options", "-c tidemark.token=1"), random);
      for (int flips = random.nextInt(4); flips > 0; flips--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      }
      String transcript = play(wire, bytes, random);
      assertFalse(transcript.contains("E(XX000)"), "seed " + seed + ": " + transcript);
      assertTrue(
          wire.channel.isOpen() || transcript.matches("(?s).*E\\(\\w+\\)") || hasTerminate(bytes),
          "seed " + seed + " was dropped without a word: " + transcript);
      var _ = wire.channel.close();
      assertEquals(0, backend.openTransactions(), "seed " + seed);
    }
    assertEquals("Ritz", client.value("SELECT name FROM hotels WHERE id = 1"));
  }

  /** Looking ahead and waiting are only ways to save time, so they must not show. */
  @Test
  void answersDoNotDependOnHowBytesAndRepliesAreTimed() {
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      backend.reset();
      Wire whole = new Wire(port);
      byte[] bytes = conversation(whole.startup(), random);
      String expected = whole.raw(bytes).send();
      var _ = whole.channel.close();
      String hotels = client.ask("RESET tidemark.token; SELECT * FROM hotels");
      backend.reset();
      backend.behind = seed % 2 == 1;
      Wire pieces = new Wire(port);
      assertEquals(expected, play(pieces, bytes, random), "seed " + seed);
      var _ = pieces.channel.close();
      backend.behind = false;
      assertEquals(
          hotels, client.ask("RESET tidemark.token; SELECT * FROM hotels"), "seed " + seed);
    }
  }

  private static byte[] conversation(Wire wire, SplittableRandom random) {
    for (int left = random.nextInt(40); left > 0; left--) {
      MESSAGES.get(random.nextInt(MESSAGES.size())).accept(wire);
    }
    return wire.copyDone().sync().take();
  }

  /** Sends the bytes in random pieces, while the backend answers late and out of order. */
  private String play(Wire wire, byte[] bytes, SplittableRandom random) {
    List<String> heard = new ArrayList<>();
    backend.holding = true;
    for (int sent = 0;
        (sent < bytes.length && wire.channel.isOpen()) || !backend.held.isEmpty(); ) {
      if (sent < bytes.length && wire.channel.isOpen() && random.nextBoolean()) {
        int end = Math.min(bytes.length, sent + 1 + random.nextInt(120));
        heard.add(wire.raw(Arrays.copyOfRange(bytes, sent, end)).send());
        sent = end;
      } else if (!backend.held.isEmpty()) {
        backend.held.remove(random.nextInt(backend.held.size())).run();
        heard.add(wire.receive());
      }
    }
    backend.release();
    heard.removeIf(String::isEmpty);
    return String.join(" ", heard);
  }

  private static boolean hasTerminate(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1).contains("X\0\0\0\4");
  }
}
