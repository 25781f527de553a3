package tidemark.simulator.postgres;

/**
 * What a statement does to one row. Edits take effect at their commit, so writers wait for no
 * locks, and only migrations wait for writers.
 */
public record Edit(Kind kind, String table, int key, int column, int value) {
  enum Kind {
    UPSERT,
    UPDATE,
    DELETE
  }
}
