package tidemark.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.origin.Slice;

class FetchedTest {
  private static final UUID HISTORY = new UUID(1, 2);

  private final SplittableRandom random = new SplittableRandom(1);

  private Object anyValue(int kind, long counter) {
    return switch (kind) {
      case 0 -> counter;
      case 1 -> -counter;
      case 2 -> random.nextLong() >> random.nextInt(64);
      case 3 -> "é".repeat(random.nextInt(100)) + counter % 10;
      case 4 -> new UUID(7, counter);
      case 5 -> BigDecimal.valueOf(counter, 2);
      case 6 -> random.nextBoolean();
      default -> null;
    };
  }

  /** Rows of any width, holes among them, whose columns now and then change their kind. */
  private byte[] anyEntries() {
    int[] kinds = random.ints(random.nextInt(1, 80), 0, 8).toArray();
    ByteWriter entries = new ByteWriter();
    long counter = random.nextInt(70_000);
    for (int left = random.nextInt(200); left > 0; left--) {
      counter += random.nextInt(6);
      Object[] row =
          new Object[random.nextInt(10) == 0 ? random.nextInt(kinds.length) : kinds.length];
      for (int column = 0; column < row.length; column++) {
        row[column] =
            anyValue(random.nextInt(20) == 0 ? random.nextInt(8) : kinds[column], counter);
      }
      entries.bytes(Keys.of(anyValue(kinds[0], counter / 8), counter)).bytes(Rows.encode(row));
    }
    return entries.toBytes();
  }

  private static byte[] packed(Fetched fetched) {
    ByteWriter out = new ByteWriter();
    fetched.pack().writeTo(out);
    return out.toBytes();
  }

  @Test
  void compressionGivesBackEveryByte() {
    for (int trial = 0; trial < 300; trial++) {
      List<Slice> slices =
          List.of(
              new Slice(KeyRange.all(1), trial, anyEntries()),
              new Slice(KeyRange.prefix(2, Keys.of(5L)), 9, anyEntries()));

      Fetched back =
          PackedFetch.readFrom(new ByteReader(packed(new Fetched(HISTORY, slices, trial % 2 == 0))))
              .unpack(_ -> null);

      assertEquals(HISTORY, back.history());
      assertEquals(trial % 2 == 0, back.isLinkFull());
      assertEquals(slices.size(), back.slices().size());
      for (int i = 0; i < slices.size(); i++) {
        assertEquals(slices.get(i).range(), back.slices().get(i).range());
        assertEquals(slices.get(i).snapshotTs(), back.slices().get(i).snapshotTs());
        assertArrayEquals(slices.get(i).entries(), back.slices().get(i).entries());
      }
    }
  }

  @Test
  void countersCostNextToNothing() {
    ByteWriter entries = new ByteWriter();
    for (long id = 1_000_000; id < 1_010_000; id++) {
      entries.bytes(Keys.of(id)).bytes(Rows.encode(new Object[] {id, id / 365, "same"}));
    }
    Slice slice = new Slice(KeyRange.all(1), 1, entries.toBytes());

    assertTrue(packed(new Fetched(HISTORY, List.of(slice), false)).length < 1_000);
  }
}
