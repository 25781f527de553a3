package tidemark.session.passage;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.session.base.RoutedSession;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.text.Text;
import tidemark.sql.imprint.Selection;

/**
 * Reads a query that ends in {@code NOWAIT} or {@code SKIP LOCKED}, so that it can free a stale
 * row. The grammar lacks both, since no node may run them.
 */
final class WaitlessLocks {
  /** A driver may add a comment. */
  private static final Pattern ENDING =
      Pattern.compile(
          "(?i)\\s(?:NOWAIT|(?<skip>SKIP\\s++LOCKED))\\s*+(?:/\\*[^*]*+\\*/\\s*+)?;?\\s*+$");

  private WaitlessLocks() {}

  /** Null unless it is a lone query with such an ending, and has a selection without that. */
  static @Nullable Selection selectionOf(
      RoutedSession client,
      Text text,
      @Nullable RoutedStatement prepared,
      @Nullable WaitingMessage bind) {
    Matcher ending = ENDING.matcher(text.sql);
    if (!ending.find()) {
      return null;
    }
    Text waiting = new Text(text.sql.substring(0, ending.start()), text.declaredTypes);
    List<SentStatement> sent = SentStatement.allOf(client, waiting, prepared, bind);
    Selection selection = sent.size() == 1 ? sent.getFirst().asSelection() : null;
    return selection == null || ending.group("skip") == null ? selection : selection.skippingRows();
  }
}
