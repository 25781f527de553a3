package tidemark.bench.workload;

import java.util.SplittableRandom;

/** Values that look random but depend only on the seed, a row and a field's number. */
record Noise(long seed) {
  private static final String[] SYLLABLES = {
    "al", "ber", "cas", "dor", "el", "fen", "gar", "hol", "is", "jun", "kel", "lor", "mar", "nor",
    "os", "pel", "quin", "ros", "sil", "tor", "ul", "ver", "wil", "xan", "yar", "zel", "an", "bri",
    "cor", "del", "mon", "ta"
  };

  long bits(long row, int field) {
    return new SplittableRandom(seed * 0x2545F4914F6CDD1DL + row * 64 + field).nextLong();
  }

  int below(int bound, long row, int field) {
    return (int) Math.unsignedMultiplyHigh(bits(row, field), bound);
  }

  /** A lower-case word of two or three syllables. */
  String word(long row, int field) {
    long bits = bits(row, field);
    String start = SYLLABLES[(int) bits & 31] + SYLLABLES[(int) (bits >> 5) & 31];
    return (bits & 1024) == 0 ? start : start + SYLLABLES[(int) (bits >> 11) & 31];
  }

  String name(long row, int field) {
    String word = word(row, field);
    return Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }
}
