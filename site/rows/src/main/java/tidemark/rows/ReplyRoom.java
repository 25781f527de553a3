package tidemark.rows;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.origin.Slice;

/** Bounds the slices of one reply together, since each has at least one row, however wide. */
public final class ReplyRoom {
  private static final int MAX_BYTES = 4 << 20;

  private long bytes;

  /** Makes a slice, or gives null if the earlier ones have filled the reply. */
  public @Nullable Slice admit(Supplier<@Nullable Slice> making) {
    Slice slice = bytes < MAX_BYTES ? making.get() : null;
    if (slice != null) {
      bytes += slice.range().keyBytes() + slice.entries().length;
    }
    return slice;
  }
}
