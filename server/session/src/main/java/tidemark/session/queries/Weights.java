package tidemark.session.queries;

import java.util.Arrays;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Short arrays of sums that fade. Every cache sends some to the leader each second, and most of
 * their entries are 0. So only the others are written: an index, and a float less its last byte.
 */
final class Weights {
  private static final int VALUE_BYTES = 3;

  private Weights() {}

  static void fade(double[] weights, double kept) {
    Arrays.setAll(weights, i -> weights[i] * kept);
  }

  static void add(double[] sums, double[] more) {
    Arrays.setAll(sums, i -> sums[i] + more[i]);
  }

  static double sum(double[] weights) {
    double sum = 0;
    for (double weight : weights) {
      sum += weight;
    }
    return sum;
  }

  static void write(double[] weights, ByteWriter out) {
    out.int8((int) Arrays.stream(weights).filter(weight -> bitsOf(weight) != 0).count());
    for (int i = 0; i < weights.length; i++) {
      if (bitsOf(weights[i]) != 0) {
        out.int8(i).bigEndian(bitsOf(weights[i]), VALUE_BYTES);
      }
    }
  }

  private static int bitsOf(double weight) {
    return (Float.floatToIntBits((float) weight) + 0x80) >>> 8;
  }

  static void read(ByteReader in, double[] weights) {
    for (int left = in.int8(); left > 0; left--) {
      int index = in.int8();
      if (index >= weights.length) {
        throw ByteReader.malformed();
      }
      weights[index] =
          Float.intBitsToFloat((in.int8() << 24) | (in.int8() << 16) | (in.int8() << 8));
    }
  }
}
