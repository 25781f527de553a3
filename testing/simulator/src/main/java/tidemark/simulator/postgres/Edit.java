package tidemark.simulator.postgres;

/**
 * What a statement does to one row. Edits take effect at their commit. Only migrations wait for
 * writers, and a statement that {@linkplain Server#isFree would have to} changes nothing instead.
 */
public record Edit(Kind kind, String table, int key, int column, int value) {
  enum Kind {
    UPSERT,
    UPDATE,
    DELETE
  }
}
