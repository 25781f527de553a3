package tidemark.bench.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.Collections;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.bench.model.Read;

class FernwayTest {
  private static final int DRAWS = 200_000;

  private final Fernway fernway = new Fernway(0.1, 7);
  private final Workload.Traffic traffic = fernway.traffic(new SplittableRandom(1));

  @Test
  void fullScaleHasTheStatedRows() {
    Map<String, Long> rows =
        new Fernway(1, 1)
            .tables().stream()
                .collect(
                    Collectors.toMap(
                        Workload.Table::name,
                        table -> (long) table.groups() * table.rowsPerGroup()));

    assertEquals(
        Map.of(
            "users",
            40_000_000L,
            "bookings",
            20_000_000L,
            "hotels",
            200_000L,
            "nights",
            73_000_000L),
        rows);
  }

  @Test
  void readsFollowTheMix() {
    Map<String, Long> counts =
        reads(0).collect(Collectors.groupingBy(Read::kind, Collectors.counting()));

    Map.of("hotel", 0.35, "availability", 0.30, "search", 0.10, "profile", 0.125, "bookings", 0.125)
        .forEach(
            (kind, share) -> assertEquals(share, (double) counts.get(kind) / DRAWS, 0.005, kind));
  }

  @Test
  void checkInIsThirtyDaysAheadOnAverage() {
    double mean =
        reads(0)
            .filter(read -> read.kind().equals("availability"))
            .mapToInt(read -> Days.parse((String) read.call().parameters()[1]))
            .average()
            .orElseThrow();

    // Rounding down to a whole day takes off a half.
    assertEquals(29.5, mean, 0.5);
  }

  @Test
  void theTopHotelHasItsZipfShareAndIsAnotherLater() {
    double harmonic =
        IntStream.rangeClosed(1, fernway.hotels()).mapToDouble(rank -> Math.pow(rank, -0.99)).sum();

    Map.Entry<Object, Long> top = topHotel(0);

    assertEquals(1 / harmonic, top.getValue() / (0.35 * DRAWS), 0.005);
    assertNotEquals(top.getKey(), topHotel(60).getKey());
  }

  private Map.Entry<Object, Long> topHotel(double seconds) {
    return Collections.max(
        reads(seconds)
            .filter(read -> read.kind().equals("hotel"))
            .collect(
                Collectors.groupingBy(read -> read.call().parameters()[0], Collectors.counting()))
            .entrySet(),
        Map.Entry.comparingByValue());
  }

  private Stream<Read> reads(double seconds) {
    return Stream.generate(() -> traffic.read(1, seconds)).limit(DRAWS);
  }
}
