package tidemark.cli;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A failure that its message explains in full, so that no stack trace is shown. */
public final class UserError extends RuntimeException {
  private static final long serialVersionUID = 1;

  @FormatMethod
  public UserError(String format, @Nullable Object... arguments) {
    super(format.formatted(arguments));
  }
}
