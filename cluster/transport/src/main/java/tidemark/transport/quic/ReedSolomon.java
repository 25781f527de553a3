package tidemark.transport.quic;

import java.util.Map;
import java.util.stream.IntStream;

/**
 * A systematic erasure code over GF(256): any k of a parcel's shards give back its k data shards.
 *
 * <p>The spare with index x is the sum over the data shards y of {@code data[y] * x / (x + y)}.
 * That is a Cauchy matrix with each row scaled, so every square part of it can be inverted. The
 * scaling makes the spares of a one-shard parcel plain copies.
 */
final class ReedSolomon {
  /** Data shards and spares together. */
  static final int MAX_SHARDS = 256;

  /** x^8 + x^4 + x^3 + x^2 + 1. */
  private static final int POLYNOMIAL = 0x11D;

  private static final byte[][] PRODUCTS = new byte[256][256];
  private static final int[] INVERSES = new int[256];

  static {
    for (int a = 0; a < 256; a++) {
      for (int b = 1; b < 256; b++) {
        int doubled = (PRODUCTS[a][b >> 1] & 0xFF) << 1;
        int product = (doubled > 0xFF ? doubled ^ POLYNOMIAL : doubled) ^ ((b & 1) == 0 ? 0 : a);
        PRODUCTS[a][b] = (byte) product;
        if (product == 1) {
          INVERSES[a] = b;
        }
      }
    }
  }

  private ReedSolomon() {}

  /** The spare with this index, which is at least the number of data shards. */
  static byte[] spare(byte[][] data, int index) {
    byte[] spare = data[0].clone();
    for (int y = 1; y < data.length; y++) {
      addMultiple(spare, data[y], coefficient(index, y));
    }
    return spare;
  }

  /** Fills the null entries of {@code data} from as many spares, by index, which it overwrites. */
  static void recover(byte[][] data, Map<Integer, byte[]> spares) {
    int[] missing = IntStream.range(0, data.length).filter(y -> data[y] == null).toArray();
    int count = missing.length;
    byte[][] factors = new byte[count][count];
    byte[][] sums = new byte[count][];
    int row = 0;
    for (Map.Entry<Integer, byte[]> spare : spares.entrySet()) {
      sums[row] = spare.getValue();
      for (int y = 0; y < data.length; y++) {
        if (data[y] != null) {
          addMultiple(sums[row], data[y], coefficient(spare.getKey(), y));
        }
      }
      for (int column = 0; column < count; column++) {
        factors[row][column] = (byte) coefficient(spare.getKey(), missing[column]);
      }
      row++;
    }
    // Gauss-Jordan elimination. No pivot is zero, because no leading minor is.
    for (int pivot = 0; pivot < count; pivot++) {
      int inverse = INVERSES[factors[pivot][pivot] & 0xFF];
      scale(factors[pivot], inverse);
      scale(sums[pivot], inverse);
      for (int other = 0; other < count; other++) {
        if (other != pivot) {
          int factor = factors[other][pivot] & 0xFF;
          addMultiple(factors[other], factors[pivot], factor);
          addMultiple(sums[other], sums[pivot], factor);
        }
      }
    }
    for (int column = 0; column < count; column++) {
      data[missing[column]] = sums[column];
    }
  }

  private static int coefficient(int x, int y) {
    return PRODUCTS[x][INVERSES[x ^ y]] & 0xFF;
  }

  private static void addMultiple(byte[] sum, byte[] term, int factor) {
    byte[] products = PRODUCTS[factor];
    for (int i = 0; i < sum.length; i++) {
      sum[i] ^= products[term[i] & 0xFF];
    }
  }

  private static void scale(byte[] values, int factor) {
    byte[] products = PRODUCTS[factor];
    for (int i = 0; i < values.length; i++) {
      values[i] = products[values[i] & 0xFF];
    }
  }
}
