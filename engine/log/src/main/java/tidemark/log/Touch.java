package tidemark.log;

import java.util.function.Predicate;
import tidemark.sql.footprint.Footprint;

/**
 * Says that PostgreSQL went through states of which the mirror's other records show nothing: a
 * definition was changed and changed back within one seal, say. Only answers that came from
 * PostgreSQL itself can have seen those states.
 *
 * @param table the id of its primary index, that with {@link Footprint#DEFINITION}, or one of the
 *     constants
 */
public record Touch(long commitTs, int table) implements LogRecord {
  /** Anything may have changed: a definition, a setting, or the server itself. No index has it. */
  public static final int CATALOG = 0;

  /** A table or a view may have been made and dropped again. No index has it either. */
  public static final int RELATIONS = Footprint.NEW_RELATIONS;

  /** The catalog has changed, but only for the tables whose definitions are touched with it. */
  public static final int SOME_TABLES = RELATIONS - 1;

  static boolean isDefinition(int id) {
    return id > Footprint.DEFINITION && id < SOME_TABLES;
  }

  /** Whether an id still stands for something, given which indexes exist. */
  public static boolean stands(int id, Predicate<Integer> exists) {
    return id == CATALOG || id >= SOME_TABLES || exists.test(id & ~Footprint.DEFINITION);
  }
}
