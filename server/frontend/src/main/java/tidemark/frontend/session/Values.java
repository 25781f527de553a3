package tidemark.frontend.session;

import java.time.ZoneId;

/** A statement's values as its client sent them, which each catalog may read as other types. */
@FunctionalInterface
public interface Values {
  /** The values as one row of the statement's parameter types. Throws if they do not fit it. */
  byte[] encode(Prepared prepared, ZoneId zone);
}
