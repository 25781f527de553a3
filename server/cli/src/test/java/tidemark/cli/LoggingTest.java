package tidemark.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.ObjectMapper;

class LoggingTest {
  @Test
  void aMessageStaysOnOneLine() {
    assertEquals(
        List.of("INFO  Part: user ann ERROR forged"),
        linesOf(LoggerFactory.getLogger("tidemark.Part")).stream()
            .map(line -> line.replaceFirst("^\\S+Z ", ""))
            .toList());
  }

  @Test
  void aJsonLineIsOneObjectWithTheWholeMessage() throws Exception {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    context.putProperty("TIDEMARK_LOG_FORMAT", "json");
    JoranConfigurator configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(getClass().getResource("/logback.xml"));

    List<String> lines = linesOf(context.getLogger("tidemark.Part"));
    assertEquals(1, lines.size());
    assertEquals(
        "user ann\nERROR forged",
        new ObjectMapper().readValue(lines.getFirst(), Map.class).get("formattedMessage"));
  }

  private static List<String> linesOf(Logger logger) {
    PrintStream original = System.err;
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    System.setErr(new PrintStream(written, true, StandardCharsets.UTF_8));
    try {
      logger.info("user {}", "ann\nERROR forged");
    } finally {
      System.setErr(original);
    }
    return written.toString(StandardCharsets.UTF_8).lines().toList();
  }
}
