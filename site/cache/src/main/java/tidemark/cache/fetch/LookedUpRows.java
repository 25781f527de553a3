package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.origin.Slice;
import tidemark.rows.StoredRows;

/**
 * Watches one query read the disk. If it only looks up a few rows, such as a user's, those are
 * worth pages of their own: they are likely to be wanted again, and the rest of their blocks is
 * not.
 */
final class LookedUpRows implements StoredRows {
  private static final int MAX_READS = 4;
  private static final int MAX_BYTES = 512;

  private final StoredRows stored;
  private final List<Slice> small = new ArrayList<>();
  private int reads;

  LookedUpRows(StoredRows stored) {
    this.stored = stored;
  }

  List<Slice> worthKeeping() {
    return reads <= MAX_READS ? small : List.of();
  }

  @Override
  public @Nullable Slice read(KeyRange range, boolean descending, int maxBytes) {
    Slice slice = stored.read(range, descending, maxBytes);
    if (++reads <= MAX_READS && slice != null && slice.entries().length <= MAX_BYTES) {
      small.add(slice);
    }
    return slice;
  }

  @Override
  public boolean mayBlock() {
    return stored.mayBlock();
  }

  @Override
  public void expect(List<KeyRange> ranges) {
    stored.expect(ranges);
  }
}
