package tidemark.session.state;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.requests.Portal;
import tidemark.session.requests.Portals;
import tidemark.session.requests.Step;
import tidemark.session.requests.UnsentRows;
import tidemark.session.text.Text;
import tidemark.session.wire.Formats;
import tidemark.session.wire.RowFormat;
import tidemark.sql.ResultRows;

/**
 * A portal of a transaction in the site, whose rows are fetched in parts. It goes to PostgreSQL
 * with its transaction, as a query of its rows that is run as far as the client has fetched.
 *
 * @param text what the client has bound
 */
public record SuspendedPortal(Text text, LocalCursor cursor, Formats formats, RowFormat format)
    implements Portal {
  /** By their names. */
  public static Map<String, SuspendedPortal> among(@Nullable Portals all) {
    Map<String, SuspendedPortal> found = new TreeMap<>();
    for (Portals each = all; each != null; each = each.earlier()) {
      if (each.portal() instanceof SuspendedPortal suspended) {
        found.put(each.name(), suspended);
      }
    }
    return found;
  }

  /** The reply to an Execute. */
  public Step send(long maxRows) {
    ResultRows rows = cursor.next(maxRows);
    return new UnsentRows(rows, null, "SELECT", rows.count()).send(format, maxRows);
  }

  public SuspendedPortal after(long maxRows) {
    return new SuspendedPortal(text, cursor.after(maxRows), formats, format);
  }

  /** It has the rows that were sent too, since {@code FETCH ABSOLUTE} counts them. */
  public String query(RowFormat.Recent recent) {
    return cursor.query(recent);
  }

  /** Takes a portal of that query past the rows that were sent. */
  public FramedMessage skipSent(String portal) {
    return FramedMessage.of(
        'E', out -> FramedMessage.put(out, portal).bigEndian(cursor.position(), Integer.BYTES));
  }

  /** Makes a portal of that query, with the same formats. */
  public FramedMessage bind(String portal, String statement) {
    int columns = cursor.columns().size();
    return FramedMessage.of(
        'B',
        out -> {
          FramedMessage.put(FramedMessage.put(out, portal), statement);
          out.bigEndian(0, Short.BYTES).bigEndian(0, Short.BYTES).bigEndian(columns, Short.BYTES);
          for (int i = 0; i < columns; i++) {
            out.bigEndian(formats.isBinary(i) ? 1 : 0, Short.BYTES);
          }
        });
  }

  @Override
  public long heldBytes() {
    return cursor.rows().bytes().length;
  }
}
