package tidemark.postgres.mirror;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Opaque;
import tidemark.postgres.catalog.RowBasis;

/**
 * The labels that a table's enum columns may have. The stream gives each as it was called when its
 * row was written, which may be long before the commit.
 */
final class Labels {
  private final Map<Integer, Set<String>> bySlot = new HashMap<>();

  private Labels() {}

  Labels(RowBasis basis) {
    for (int slot = 0; slot < basis.slots().size(); slot++) {
      if (basis.slots().get(slot).isCarried() && !basis.slots().get(slot).labels().isEmpty()) {
        bySlot.put(slot, namesIn(basis, slot));
      }
    }
  }

  /** Those that the same columns had earlier. */
  Labels before(RowBasis earlier) {
    Labels labels = new Labels();
    bySlot.keySet().forEach(slot -> labels.bySlot.put(slot, namesIn(earlier, slot)));
    return labels;
  }

  boolean differFrom(RowBasis earlier) {
    return !bySlot.equals(before(earlier).bySlot);
  }

  private static Set<String> namesIn(RowBasis basis, int slot) {
    List<RowBasis.Slot> slots = basis.slots();
    return slot < slots.size()
        ? slots.get(slot).labels().stream().map(RowBasis.Label::name).collect(Collectors.toSet())
        : Set.of();
  }

  /** Whether a streamed row has no others. */
  boolean cover(@Nullable Object[] row) {
    for (Map.Entry<Integer, Set<String>> each : bySlot.entrySet()) {
      Object value = row[each.getKey()];
      if ((value instanceof String label && !each.getValue().contains(label))
          || (value instanceof Opaque(byte[] sent)
              && !cover(each.getValue(), ByteBuffer.wrap(sent)))) {
        return false;
      }
    }
    return true;
  }

  /** Takes a label or an array in binary form. Only an array starts with a zero. */
  private static boolean cover(Set<String> names, ByteBuffer value) {
    if (!value.hasRemaining() || value.get(0) != 0) {
      return names.contains(StandardCharsets.UTF_8.decode(value).toString());
    }
    // The number of dimensions, the flags and the type, and then two numbers for each dimension.
    value.position((3 + 2 * value.getInt(0)) * Integer.BYTES);
    while (value.hasRemaining()) {
      int length = value.getInt();
      if (length >= 0) {
        if (!cover(names, value.slice(value.position(), length))) {
          return false;
        }
        value.position(value.position() + length);
      }
    }
    return true;
  }
}
