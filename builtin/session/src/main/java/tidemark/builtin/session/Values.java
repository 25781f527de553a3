package tidemark.builtin.session;

import java.time.ZoneId;
import java.util.function.Supplier;

/** A statement's values as its client sent them, which each catalog may read as other types. */
@FunctionalInterface
interface Values {
  /** The values as one row of the statement's parameter types. Throws if they do not fit it. */
  byte[] encode(Prepared prepared, ZoneId zone);

  /** About their size as sent. Long values may be read on another thread. */
  default int sentBytes() {
    return 0;
  }

  /** Does at once whatever of {@link #encode} needs the session's thread, and gives the rest. */
  default Supplier<byte[]> encoder(Prepared prepared, ZoneId zone) {
    return () -> encode(prepared, zone);
  }
}
