package tidemark.pgclient.effects;

import org.jspecify.annotations.Nullable;

/** Remembers recent {@link Statement}s by their text. A collision only costs time. */
public final class Statements {
  private static final int SLOTS = 2_048;
  private static final int MAX_KEPT_CHARS = 8_192;

  private record Kept(String sql, Statement statement) {}

  private final @Nullable Kept[] slots = new Kept[SLOTS];

  /** Its parameters are those of {@link Statement#of}. */
  public Statement read(String sql, boolean isUtf8, boolean hasStandardStrings) {
    if (!isUtf8 || !hasStandardStrings || sql.length() > MAX_KEPT_CHARS) {
      return Statement.of(sql, isUtf8, hasStandardStrings);
    }
    int slot = sql.hashCode() & (SLOTS - 1);
    Kept kept = slots[slot];
    if (kept == null || !kept.sql.equals(sql)) {
      kept = new Kept(sql, Statement.of(sql, true, true));
      slots[slot] = kept;
    }
    return kept.statement;
  }
}
