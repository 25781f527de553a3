package tidemark.builtin.session;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.catalog.Catalog;

/**
 * The last few catalogs that a node's sessions have met. They share it, and so their plans, on
 * every event loop.
 */
final class Schemas {
  /** The SQLSTATE that ends a session which cannot go on. */
  static final String WRONG_MODE = "08006";

  private static final int KEPT = 8;

  /** For statements that name no table. */
  final Schema empty = new Schema(Catalog.EMPTY);

  private final ArrayDeque<Schema> recent = new ArrayDeque<>();
  private volatile Schema last = empty;

  Schema of(Catalog catalog) {
    if (catalog.origin() != null) {
      // The session began before the node knew, so PostgreSQL has not checked its login.
      throw new SqlException(WRONG_MODE, "this node is in front of PostgreSQL: connect again");
    }
    Schema usual = last;
    return usual.catalog().version() == catalog.version() ? usual : other(catalog);
  }

  private synchronized Schema other(Catalog catalog) {
    Schema known = withVersion(catalog.version());
    if (known == null) {
      known = new Schema(catalog);
      recent.addFirst(known);
      // A session may be behind, so the one just met need not be the newest.
      Schema newest =
          Collections.max(recent, Comparator.comparingLong(schema -> schema.catalog().version()));
      recent.stream().filter(schema -> !schema.equals(newest)).forEach(Schema::retire);
      if (recent.size() > KEPT) {
        recent.removeLast();
      }
    }
    last = known;
    return known;
  }

  private @Nullable Schema withVersion(long version) {
    for (Schema schema : recent) {
      if (schema.catalog().version() == version) {
        return schema;
      }
    }
    return null;
  }
}
