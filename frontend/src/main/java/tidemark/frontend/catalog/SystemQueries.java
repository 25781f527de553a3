package tidemark.frontend.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/** Tells the catalog queries that drivers and tools send from ordinary SQL. */
public final class SystemQueries {
  private SystemQueries() {}

  /** The system query with this text, or null if the text is for the SQL parser. */
  public static @Nullable SystemQuery recognize(String sql, List<SqlType> declaredTypes) {
    return null;
  }
}
