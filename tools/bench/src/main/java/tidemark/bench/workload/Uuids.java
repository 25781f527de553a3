package tidemark.bench.workload;

import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random-looking UUIDs whose last 32 bits give back the number that they were made from. */
record Uuids(Noise noise, int field) {
  String of(int number) {
    return new UUID(
            noise.bits(number, field), noise.bits(number, field + 1) << Integer.SIZE | number)
        .toString();
  }

  static int numberOf(String uuid) {
    return (int) UUID.fromString(uuid).getLeastSignificantBits();
  }

  /** Conditions on {@code column} that cut all UUIDs into 256 ranges. */
  static Stream<String> ranges(String column) {
    return IntStream.range(0, 256)
        .mapToObj(
            prefix ->
                "%s BETWEEN '%02x000000-0000-0000-0000-000000000000' AND '%02xffffff-ffff-ffff-ffff-ffffffffffff'"
                    .formatted(column, prefix, prefix));
  }
}
