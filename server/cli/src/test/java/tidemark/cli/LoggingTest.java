package tidemark.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LoggingTest {
  @Test
  void aMessageStaysOnOneLine() {
    PrintStream original = System.err;
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    System.setErr(new PrintStream(written, true, StandardCharsets.UTF_8));
    try {
      LoggerFactory.getLogger("tidemark.Part").info("user {}", "ann\nERROR forged");
    } finally {
      System.setErr(original);
    }
    assertEquals(
        List.of("INFO  Part: user ann ERROR forged"),
        written
            .toString(StandardCharsets.UTF_8)
            .lines()
            .map(line -> line.replaceFirst("^\\S+Z ", ""))
            .toList());
  }
}
