package tidemark.builtin.session;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tidemark.core.Heap;
import tidemark.core.Scheduler;
import tidemark.session.text.SentCommand;
import tidemark.session.text.Text;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.syntax.Statement;

/**
 * Parses and plans a long text before their turn, on another thread than the session's. The plans
 * are kept for as long as this is. It only saves time: a turn that meets another catalog plans
 * again.
 */
final class Preplanning {
  /** Lighter shapes are planned in their turn, since a script may have a great many. */
  private static final int LEAST_WEIGHT = 4 << 10;

  /** For the tree, the plan and the lifted values together. */
  private static final int BYTES_PER_TOKEN = 64;

  /** A text's literals become strings, then arguments, and then part of a request. */
  private static final int COPIES = 3;

  /** Such a text gives a collector that is behind a moment to catch up. */
  private static final int HUGE_CHARS = 256 << 10;

  private static final int MAX_PAUSES = 25;
  private static final long PAUSE_NANOS = 20 * Scheduler.MILLIS;

  private final Schema empty;
  private final @Nullable Schema current;
  private final List<Object> outcomes = new ArrayList<>();
  private long bytes;

  /** Call it on the session's thread. */
  Preplanning(Sessions sessions) {
    Catalog catalog = sessions.backend.catalogAt(0);
    empty = sessions.schemas.empty;
    current = catalog == null || catalog.origin() != null ? null : sessions.schemas.of(catalog);
  }

  /** Parses and plans a text. Throws if it is malformed. */
  Preplanning prepare(Text text) {

    for (int i = 0; i < MAX_PAUSES && text.sql.length() >= HUGE_CHARS && Heap.isShort(); i++) {
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    text.commands().forEach(this::plan);
    bytes = (long) BYTES_PER_TOKEN * text.traits().lexemeCount + (long) COPIES * text.sql.length();
    return this;
  }

  /** The memory of what has been made of the text, and will be while it runs. */
  long bytes() {
    return bytes;
  }

  private void plan(SentCommand command) {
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
