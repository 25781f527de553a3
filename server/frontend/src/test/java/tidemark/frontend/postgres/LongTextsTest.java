package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** Long texts wait for a parser that these tests run by hand. */
class LongTextsTest extends WireTest {
  private static final String LIST = "(" + "7, ".repeat(20_000) + "1)";
  private static final String COUNT = "SELECT count(*) FROM hotels WHERE id IN " + LIST;

  private final ArrayDeque<Runnable> queued = new ArrayDeque<>();

  private Wire connect(long maxBytes) {
    SqlPort own = port(10, maxBytes);
    own.parseOn((_, work) -> queued.add(work));
    return Wire.connect(own);
  }

  private String parseNext(Wire wire) {
    queued.remove().run();
    return wire.receive();
  }

  @Test
  void aPipelineIsAnsweredInOrderOnceItsLongTextsAreBack() {
    Wire wire = connect(1 << 30);
    assertEquals("", wire.query(COUNT).run(COUNT).sync().query("SELECT 2").send());
    assertEquals("", parseNext(wire));
    assertEquals(
        "T(count) D(1) C(SELECT 1) Z(I) 1 2 D(1) C(SELECT 1) Z(I)"
            + " T(?column?) D(2) C(SELECT 1) Z(I)",
        parseNext(wire));
    assertTrue(queued.isEmpty());
  }

  @Test
  void errorsComeInTheirTurn() {
    Wire wire = connect(1 << 30);
    wire.query(COUNT + ")").query(COUNT + " AND absent").run(COUNT + ")").sync().send();
    assertEquals("", parseNext(wire) + parseNext(wire));
    assertEquals("E(42601) Z(I) E(42703) Z(I) E(42601) Z(I)", parseNext(wire));
  }

  @Test
  void aTextThatHasWaitedTooLongIsRefused() {
    Wire wire = connect(1 << 30);
    wire.query(COUNT).query("SELECT 2").send();
    nowNanos += 2_000_000_001L;
    assertEquals("E(53000) Z(I) T(?column?) D(2) C(SELECT 1) Z(I)", parseNext(wire));
  }

  @Test
  void aTableThatIsMadeMeanwhileIsFound() {
    Wire wire = connect(1 << 30);
    wire.query("CREATE TABLE later (id int PRIMARY KEY)");
    wire.query("DELETE FROM later WHERE id IN " + LIST).send();
    assertEquals("C(CREATE TABLE) Z(I) C(DELETE 0) Z(I)", parseNext(wire));
  }

  @Test
  void whatIsMadeOfThemCountsAsTheConnectionsMemory() {
    Wire wire = connect(2 << 20);
    assertEquals("", wire.parse("s", COUNT).sync().send());
    assertTrue(parseNext(wire).endsWith("E(53200)"));
    assertFalse(wire.channel.isOpen());
  }

  @Test
  void theTextOfAClientThatHasLeftDoesNotRun() {
    Wire wire = connect(1 << 30);
    wire.query("DELETE FROM hotels WHERE id IN " + LIST).send();
    var _ = wire.channel.close();
    assertEquals("", parseNext(wire));
    assertEquals("3", hotelCount());
  }
}
