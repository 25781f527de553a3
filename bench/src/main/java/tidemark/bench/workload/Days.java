package tidemark.bench.workload;

import java.time.LocalDate;
import java.util.stream.IntStream;

/** Dates as days from a fixed first day, so that the data does not depend on when it was loaded. */
final class Days {
  private static final LocalDate FIRST = LocalDate.of(2030, 1, 1);
  private static final String[] TEXT =
      IntStream.range(0, 400)
          .mapToObj(day -> FIRST.plusDays(day).toString())
          .toArray(String[]::new);

  private Days() {}

  static String text(long day) {
    return TEXT[(int) day];
  }

  static int parse(String text) {
    return (int) (LocalDate.parse(text).toEpochDay() - FIRST.toEpochDay());
  }
}
