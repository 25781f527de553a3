package tidemark.session.queries;

import java.util.Locale;

/** What a statement is for. */
public enum Kind {
  READ,
  /** It changes the database or locks rows. */
  WRITE,
  /** It is about a session or a transaction. */
  OTHER,

  /** It is no statement, but stands for the start of a session. */
  LOGIN;

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
