package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a mirror a timestamp counts bytes of WAL, and only its name tells it from a time. */
class TimestampsTest {
  private static final List<String> PRODUCT =
      List.of("engine", "cluster", "home", "site", "server");

  /** These do so only for the built-in database, whose timestamps are times. */
  private static final Pattern BUILT_IN =
      Pattern.compile(
          ".*/(store/commit/\\w+|Outcomes|KeptLog|DirectBackend|Proofs|HomeRoute|HomeTime)\\.java");

  private static final String TS = "\\b(ts|\\w+Ts)\\b(\\(\\))?";
  private static final Pattern RECKONS =
      Pattern.compile(TS + " [-+] (?!1\\b)| [-+] [\\w.()]*" + TS + "|TimeUnit[\\w.]+\\(" + TS);
  private static final Pattern DURATION = Pattern.compile("(?i)micros|nanos|millis|seconds");
  private static final Pattern CONVERSION = Pattern.compile("MicrosAt\\(\\w+\\)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "floor.ts() - logTs > FAR_BEHIND_MICROS",
        "results.dropSomeClosed(log.provenTs() - IDLE_RESULT_MICROS, point)",
        "planning.isOpen(RATE, TimeUnit.MICROSECONDS.toNanos(ts))"
      })
  void theMistakesThatWereMadeAreFound(String code) {
    assertTrue(takesTimestampForTime(code));
  }

  @Test
  void nothingTakesATimestampForATime() throws IOException {
    List<String> found = new ArrayList<>();
    for (String folder : PRODUCT) {
      try (Stream<Path> files = Files.walk(Path.of("../../..", folder))) {
        for (Path file : files.filter(TimestampsTest::isShared).toList()) {
          Stream.of(Files.readString(file).replaceAll("\\s+", " ").split("[;{}]|&&|\\|\\||\\*/"))
              .filter(TimestampsTest::takesTimestampForTime)
              .forEach(code -> found.add(file.getFileName() + ":" + code));
        }
      }
    }
    assertEquals(List.of(), found);
  }

  private static boolean isShared(Path file) {
    return file.toString().matches(".*/src/main/.*\\.java")
        && !BUILT_IN.matcher(file.toString()).matches();
  }

  private static boolean takesTimestampForTime(String code) {
    return DURATION.matcher(code).find()
        && RECKONS.matcher(CONVERSION.matcher(code).replaceAll("")).find();
  }
}
