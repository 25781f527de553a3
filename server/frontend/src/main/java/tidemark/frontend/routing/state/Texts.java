package tidemark.frontend.routing.state;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.text.Text;

/** One loop's recent texts, by hash, so that each is analysed once. A collision only costs time. */
public final class Texts {
  private static final int SLOTS = 4_096;
  private static final int MAX_SHARED_CHARS = 4_096;

  private final @Nullable Text[] slots = new Text[SLOTS];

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
      slots[slot] = text;
    }
    return text;
  }
}
