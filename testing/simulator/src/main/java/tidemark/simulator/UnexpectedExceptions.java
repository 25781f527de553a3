package tidemark.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import tidemark.core.SqlException;

/** Fails a run in which the product logs a bug of its own and carries on. */
public final class UnexpectedExceptions extends TurboFilter {
  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      Logger logger,
      Level level,
      @Nullable String format,
      Object @Nullable [] arguments,
      @Nullable Throwable thrown) {
    Object last =
        arguments == null || arguments.length == 0 ? thrown : arguments[arguments.length - 1];
    if (level.isGreaterOrEqual(Level.WARN)
        && logger.getName().startsWith("tidemark.")
        && last instanceof RuntimeException bug
        && !(bug instanceof SqlException)) {
      throw new AssertionError(logger.getName() + " logs " + bug, bug);
    }
    return FilterReply.NEUTRAL;
  }
}
