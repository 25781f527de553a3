package tidemark.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs scripts on the {@link Hotels} schema. Each line is a statement, an arrow, and its rows or
 * its SQLSTATE; a tilde is null.
 */
class ScriptTest {
  private static final String ARROW = " =>";

  @TestFactory
  Stream<DynamicTest> queries() throws IOException {
    return script("queries.txt");
  }

  @TestFactory
  Stream<DynamicTest> writes() throws IOException {
    return script("writes.txt");
  }

  private static Stream<DynamicTest> script(String name) throws IOException {
    Hotels hotels = new Hotels();
    try (InputStream in = ScriptTest.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(line -> DynamicTest.dynamicTest(line, () -> check(hotels, line)));
    }
  }

  private static void check(Hotels hotels, String line) {
    int arrow = line.lastIndexOf(ARROW);
    String sql = line.substring(0, arrow);
    assertEquals(line.substring(arrow + ARROW.length()).strip(), hotels.outcome(sql), sql);
  }
}
