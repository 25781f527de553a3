package tidemark.session.local;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.session.passage.Passage;
import tidemark.session.state.LocalCursor;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;
import tidemark.session.verdicts.Verdict;
import tidemark.session.verdicts.Verdicts;
import tidemark.sql.ResultRows;

/**
 * Opens, moves and closes a session's {@link LocalCursor}s. Only a cursor that is held, and is
 * declared outside a transaction, stays in the site: PostgreSQL too reads all of its rows at once,
 * and no write can name its current row. Methods throw {@link Reasons#because} if it takes
 * PostgreSQL.
 */
final class LocalCursors {
  private LocalCursors() {}

  static void requireRoom(String name, Verdict verdict, State state, Passage passage) {
    if (state.status != 'I' || passage.isOpen()) {
      throw Reasons.because("it declares a cursor in a transaction, or on a pinned connection");
    }
    if (state.cursors.containsKey(name) || state.cursors.size() == LocalCursor.MAX_OPEN) {
      throw Reasons.because("its session has many cursors, or one of that name");
    }
    if (verdict.isOwn() || !LocalCursor.canHandOver(verdict.query.columns())) {
      throw Reasons.because("its cursor has a column of a type of the database's own");
    }
  }

  static void open(String name, Verdict verdict, ResultRows rows, State state) {
    if (rows.bytes().length > LocalCursor.MAX_BYTES) {
      throw Reasons.because("its cursor has over 256 KiB of rows");
    }
    put(name, new LocalCursor(verdict, rows, 0), state);
  }

  static LocalCursor require(String name, State state, Verdicts.View view) {
    LocalCursor cursor = state.cursors.get(name);
    if (cursor == null || !cursor.verdict().view.equals(view)) {
      throw Reasons.because(
          "its cursor is in PostgreSQL, or a setting has changed since it opened");
    }
    return cursor;
  }

  /** Closes it, if given null. */
  static void put(String name, @Nullable LocalCursor cursor, State state) {
    Map<String, LocalCursor> cursors = new HashMap<>(state.cursors);
    cursors.compute(name, (_, _) -> cursor);
    state.cursors = Map.copyOf(cursors);
  }
}
