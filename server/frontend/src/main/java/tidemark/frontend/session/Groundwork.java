package tidemark.frontend.session;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.syntax.Statement;

/**
 * Plans long commands before their turn, on another thread than the session's. The plans are kept
 * for as long as this is. It only saves time: a turn that meets another catalog plans again.
 */
public final class Groundwork {
  /** Lighter shapes are planned in their turn, since a script may have a great many. */
  private static final int LEAST_WEIGHT = 4 << 10;

  private final Schema empty;
  private final @Nullable Schema current;
  private final List<Object> outcomes = new ArrayList<>();

  /** Call it on the session's thread. */
  public Groundwork(Scope scope) {
    Catalog catalog = scope.backend.catalogAt(0);
    empty = scope.schemas.empty;
    current = catalog == null || catalog.origin() != null ? null : scope.schemas.of(catalog);
  }

  public void plan(Command command) {
    Statement.Plannable statement = command.plannable();
    Schema schema = command.needsSchema() ? current : empty;
    if (statement != null
        && schema != null
        && !command.isDefinition()
        && statement.shape().weight() >= LEAST_WEIGHT) {
      outcomes.add(schema.planAhead(statement.shape()));
    }
  }
}
