package tidemark.bench.workload;

import java.time.LocalDate;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Dates as days from a fixed first day, so that the data does not depend on when it was loaded. */
final class Days {
  private static final LocalDate FIRST = LocalDate.of(2030, 1, 1);
  private static final String[] TEXT =
      IntStream.range(0, 400)
          .mapToObj(day -> FIRST.plusDays(day).toString())
          .toArray(String[]::new);

  private static final Map<String, Integer> DAY_OF_TEXT =
      IntStream.range(0, TEXT.length)
          .boxed()
          .collect(Collectors.toMap(day -> TEXT[day], day -> day));

  private Days() {}

  static String text(long day) {
    return TEXT[(int) day];
  }

  static int parse(String text) {
    return Objects.requireNonNull(DAY_OF_TEXT.get(text), text);
  }
}
