package tidemark.session.requests;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Heap;
import tidemark.session.text.Text;

/** One loop's recent texts, by hash, so that each is analysed once. A collision only costs time. */
public final class Texts {
  private static final int SLOTS = 4_096;
  private static final int MAX_SHARED_CHARS = 4_096;

  private static final int ENTRY_BYTES = 768;

  /** Most of it is for the literals that parsing lifts out. */
  private static final int BYTES_PER_CHAR = 8;

  private final long maxBytes = Heap.loopShareBytes(16);
  private final @Nullable Text[] slots = new Text[SLOTS];
  private long bytes;
  private int nextToGo;

  public Text of(String sql, @Nullable List<Integer> declaredTypes) {
    if (sql.length() > MAX_SHARED_CHARS
        || (declaredTypes != null && declaredTypes.size() > MAX_SHARED_CHARS)) {
      return new Text(sql, declaredTypes);
    }
    int slot = sql.hashCode() & (SLOTS - 1);
    Text text = slots[slot];
    if (text == null
        || !text.sql.equals(sql)
        || !Objects.equals(text.declaredTypes, declaredTypes)) {
      text = new Text(sql, declaredTypes);
      put(slot, text);
      while (bytes > maxBytes) {
        put(nextToGo, null);
        nextToGo = (nextToGo + 1) % SLOTS;
      }
    }
    return text;
  }

  private void put(int slot, @Nullable Text text) {
    bytes += bytesOf(text) - bytesOf(slots[slot]);
    slots[slot] = text;
  }

  private static int bytesOf(@Nullable Text text) {
    if (text == null) {
      return 0;
    }
    int types = text.declaredTypes == null ? 0 : text.declaredTypes.size();
    return ENTRY_BYTES + BYTES_PER_CHAR * (text.sql.length() + types);
  }
}
