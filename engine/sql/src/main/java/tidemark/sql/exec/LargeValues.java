package tidemark.sql.exec;

import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Jsonb;

/**
 * Counts the large values that a row's expressions have made as working memory. An expression has
 * one value at a time, which is taken to live until it gives another, or until the expression
 * around it has used it. That errs high.
 */
final class LargeValues {
  /** A smaller value costs no more than a row does, and is not counted. */
  static final int LEAST_BYTES = 1 << 10;

  private static final int BYTES_PER_ELEMENT = 16;

  private final IdentityHashMap<Expr, Long> bytesByMaker = new IdentityHashMap<>();
  private final Run.Memory memory;

  LargeValues(Run.Memory memory) {
    this.memory = memory;
  }

  /** About what a function has to go through, and may copy, when it is given this value. */
  static long weigh(@Nullable Object value) {
    if (value instanceof String text) {
      return text.length();
    }
    if (value instanceof Jsonb json) {
      return json.text().length();
    }
    long bytes = 0;
    if (value instanceof List<?> elements) {
      for (Object element : elements) {
        bytes += BYTES_PER_ELEMENT + weigh(element);
      }
    }
    return bytes;
  }

  void set(Expr maker, long bytes) {
    Long before = bytes == 0 ? bytesByMaker.remove(maker) : bytesByMaker.put(maker, bytes);
    memory.hold(bytes - (before == null ? 0 : before));
  }

  void dropOperandsOf(Expr user) {
    if (!bytesByMaker.isEmpty()) {
      user.operands().forEach(operand -> set(operand, 0));
    }
  }
}
