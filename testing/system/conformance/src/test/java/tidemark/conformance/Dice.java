package tidemark.conformance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Seeded random choices. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** From {@code low} to {@code high}, both included. */
  int between(int low, int high) {
    return random.nextInt(low, high + 1);
  }

  long bits() {
    return random.nextLong();
  }

  boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  /** The text, or nothing. */
  String maybe(int chance, String text) {
    return percent(chance) ? text : "";
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String pick(String... choices) {
    return pick(List.of(choices));
  }

  /** Between {@code low} and {@code high} different elements, in random order. */
  <T> List<T> some(List<T> choices, int low, int high) {
    List<T> shuffled = new ArrayList<>(choices);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(choices.size(), between(low, high))));
  }

  <T> List<T> repeat(int low, int high, Supplier<T> item) {
    return IntStream.range(0, between(low, high)).mapToObj(_ -> item.get()).toList();
  }

  /** Between {@code low} and {@code high} items, with commas. */
  String list(int low, int high, Supplier<String> item) {
    return String.join(", ", repeat(low, high, item));
  }
}
