package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.catalog.Snapshot;

/**
 * The changes to a keyless table while it is copied. A {@link Merge} cannot tell which of several
 * equal rows the stream has touched, so such a table is read in one snapshot, and then gets the
 * commits that this did not see.
 */
final class Postponed {
  private final long maxBytes;
  private final List<Arrivals.Decoded> entries = new ArrayList<>();
  private long bytes;
  private volatile @Nullable Snapshot copied;

  Postponed(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void add(Arrivals.Decoded change) {
    entries.add(change);
    bytes += change.bytes();
    if (bytes > maxBytes) {
      throw new SqlException(SqlState.OVERLOADED, "it changes too fast to be copied");
    }
  }

  /** Any thread may call it. */
  void onRead(Snapshot snapshot) {
    copied = snapshot;
  }

  List<Arrivals.Decoded> notCopied() {
    Snapshot snapshot = Objects.requireNonNull(copied);
    return entries.stream().filter(entry -> !snapshot.sees(entry.xid())).toList();
  }
}
