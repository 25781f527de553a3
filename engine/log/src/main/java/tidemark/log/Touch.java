package tidemark.log;

import tidemark.sql.plan.Footprint;

/**
 * Says that PostgreSQL went through states of which the mirror's other records show nothing: a
 * table was changed and changed back within one seal, say. Only answers that came from PostgreSQL
 * itself can have seen those states.
 *
 * @param table the id of its primary index, {@link #CATALOG} or {@link #RELATIONS}
 */
public record Touch(long commitTs, int table) implements LogRecord {
  /** Anything may have changed: a definition, a setting, or the server itself. No index has it. */
  public static final int CATALOG = 0;

  /** A table or a view may have been made and dropped again. No index has it either. */
  public static final int RELATIONS = Footprint.NEW_RELATIONS;
}
