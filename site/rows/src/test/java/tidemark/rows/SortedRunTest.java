package tidemark.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedRunTest {
  /** Few, so that prefixes tie; and those that padding, a sign or the dropped bit could confuse. */
  private static final byte[] ALPHABET = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFE, (byte) 0xFF};

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4, 7, 20})
  void floorAgreesWithATreeWhateverTheKeysShare(int stemBytes) {
    Random random = new Random(stemBytes);
    for (int round = 0; round < 100; round++) {
      SortedRun<String> run = new SortedRun<>();
      TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
      for (int step = 0; step < 200; step++) {
        byte[] key = key(random, stemBytes);
        int floor = run.floor(key);
        assertEquals(keys.headSet(key, true).size() - 1, floor);
        if (random.nextInt(4) == 0 && floor >= 0) {
          keys.remove(run.key(floor));
          run.remove(floor);
        } else if (random.nextInt(50) == 0 && run.size() > 1) {
          keys.tailSet(run.splitOff().key(0), true).clear();
        } else if (keys.add(key)) {
          run.insert(floor + 1, key, "");
        }
      }
    }
  }

  private static byte[] key(Random random, int stemBytes) {
    int shared = random.nextInt(30) == 0 ? random.nextInt(stemBytes + 1) : stemBytes;
    byte[] key = new byte[shared + random.nextInt(11)];
    for (int i = 0; i < key.length; i++) {
      key[i] =
          i < shared ? 1 : ALPHABET[random.nextInt(random.nextBoolean() ? 2 : ALPHABET.length)];
    }
    return key;
  }
}
