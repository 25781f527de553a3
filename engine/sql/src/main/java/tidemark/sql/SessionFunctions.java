package tidemark.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions that only a client's session can answer. They work in table-less queries. */
public interface SessionFunctions {
  /** Each gives text, except where it says otherwise. */
  enum Name {
    /** Takes the name and, optionally, a boolean that allows it to be missing. */
    CURRENT_SETTING,
    /** Takes the name, the value and a boolean for {@code LOCAL}. */
    SET_CONFIG,
    /** {@code tidemark.use_token}, which takes text. */
    USE_TOKEN,
    VERSION,
    CURRENT_SCHEMA,
    /** Also {@code current_catalog}. */
    CURRENT_DATABASE,
    /** Also {@code session_user}, {@code current_role} and {@code user}. */
    CURRENT_USER,
    /** Gives an integer. */
    PG_BACKEND_PID
  }

  /** Any argument may be null. */
  @Nullable Object call(Name function, List<@Nullable Object> arguments);
}
