package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.cache.Scene.text;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.testkit.KnownBug;

/** A write that cannot change a result should leave it alone. */
class NeedlessEndsTest {
  private static final String SQL = "SELECT c66 FROM wide WHERE id = 1";

  private final Scene scene = Scene.resultsOnly(1);

  /** With a long value, the log carries a patch in the place of the rows. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5_000})
  void aLateColumnEndsOnlyTheResultsThatUseIt(int noteLength) {
    String columns =
        IntStream.range(1, 80).mapToObj(i -> "c" + i + " int").collect(Collectors.joining(", "));
    scene.write("CREATE TABLE wide (id int PRIMARY KEY, " + columns + ", note text)");
    assertAfter(
        "INSERT INTO wide (id, c66, note) VALUES (1, 0, repeat('x', %d))".formatted(noteLength),
        "[[0]]");
    long before = scene.forwardedReads();
    assertAfter("UPDATE wide SET c70 = 1", "[[0]]");
    assertEquals(before, scene.forwardedReads());
    assertAfter("UPDATE wide SET c66 = 2, c70 = 2", "[[2]]");
    assertAfter("UPDATE wide SET c66 = NULL", "[[null]]");
  }

  @KnownBug(failsWith = "reads that went home")
  void aBulkUpdateOfRowsThatFailItsConditionEndsNoResult() {
    scene.write("CREATE TABLE item (id int PRIMARY KEY, n int)");
    long token = scene.write("INSERT INTO item SELECT g, 0 FROM generate_series(1, 60000) g");
    scene.pass(3_000);
    String sql = "SELECT count(*) FROM item WHERE id < 100 AND n < 0";
    scene.read(0, sql, token);
    long before = scene.forwardedReads();
    token = scene.write("UPDATE item SET n = n + 1");
    scene.pass(3_000);
    assertEquals("[[0]]", text(scene.read(0, sql, token)));
    assertEquals(before, scene.forwardedReads(), "reads that went home");
  }

  private void assertAfter(String write, String rows) {
    long token = scene.write(write);
    scene.pass(1_000);
    assertEquals(rows, text(scene.read(0, SQL, token)));
  }
}
