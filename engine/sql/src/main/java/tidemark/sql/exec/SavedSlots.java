package tidemark.sql.exec;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Some slots, whose values are set aside to be made current again later. */
public record SavedSlots(int[] slots) {
  public static SavedSlots of(BitSet slots) {
    return new SavedSlots(slots.stream().toArray());
  }

  @Nullable Object[] save(Run run) {
    @Nullable Object[] values = new Object[slots.length];
    for (int i = 0; i < slots.length; i++) {
      values[i] = run.slots[slots[i]];
    }
    return values;
  }

  void restore(@Nullable Object[] values, Run run) {
    for (int i = 0; i < slots.length; i++) {
      run.slots[slots[i]] = values[i];
    }
  }
}
