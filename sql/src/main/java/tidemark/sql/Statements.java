package tidemark.sql;

import java.util.List;
import tidemark.core.SqlType;

/** Turns a client's text into statements. Safe for any thread. */
@SuppressWarnings("DoNotCallSuggester")
public final class Statements {
  private Statements() {}

  /**
   * The statements of a simple query; a lone {@link Statement.Empty} if it has none. Literals are
   * lifted into parameters, so that queries which differ only in them share a shape.
   */
  public static List<Parsed> simple(String text) {
    throw new UnsupportedOperationException();
  }

  /** The one statement of a Parse message. It has no lifted literals. */
  public static Parsed prepared(String text, List<SqlType> parameterTypes) {
    throw new UnsupportedOperationException();
  }
}
