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
import tidemark.core.opaque.ServerType;
import tidemark.postgres.catalog.ColumnTypes.Carried;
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
  boolean cover(@Nullable Object[] row, List<Carried> columns) {
    for (Map.Entry<Integer, Set<String>> each : bySlot.entrySet()) {
      Object value = row[each.getKey()];
      if ((value instanceof String label && !each.getValue().contains(label))
          || (value instanceof Opaque(byte[] sent)
              && !cover(
                  each.getValue(), columns.get(each.getKey()).type(), ByteBuffer.wrap(sent)))) {
        return false;
      }
    }
    return true;
  }

  /** Takes a label, or what is made of labels, in binary form. */
  private static boolean cover(Set<String> names, ServerType type, ByteBuffer value) {
    ServerType element = type.element();
    if (element == null) {
      return names.contains(StandardCharsets.UTF_8.decode(value).toString());
    }
    value.position(headerBytes(type, value));
    while (value.hasRemaining()) {
      int length = value.getInt();
      if (length >= 0) {
        if (!cover(names, element, value.slice(value.position(), length))) {
          return false;
        }
        value.position(value.position() + length);
      }
    }
    return true;
  }

  /** What comes before the parts, each of which follows its length. */
  private static int headerBytes(ServerType type, ByteBuffer value) {
    return switch (type.form()) {
      case RANGE -> 1;
      case MULTIRANGE -> Integer.BYTES;
      // The number of dimensions, the flags and the type, and then two numbers for each dimension.
      default -> (3 + 2 * value.getInt(0)) * Integer.BYTES;
    };
  }
}
