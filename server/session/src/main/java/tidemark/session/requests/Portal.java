package tidemark.session.requests;

import org.jspecify.annotations.Nullable;
import tidemark.session.wire.RowFormat;

/** What a Bind has made. Each kind of {@code Run} has its own for one that has yet to run. */
public interface Portal {
  default long heldBytes() {
    return 0;
  }

  /** One of which an error has left only the name. */
  record Lost() implements Portal {}

  /**
   * A portal whose statement has run.
   *
   * @param format null if the site does not know it
   * @param tag of what it ran, if that has rows. Anything else cannot be run again.
   * @param rest the rows that no Execute has asked for yet, if there can be any
   */
  record Spent(@Nullable RowFormat format, @Nullable String tag, @Nullable UnsentRows rest)
      implements Portal {
    @Override
    public long heldBytes() {
      return rest == null ? 0 : rest.heldBytes();
    }
  }
}
