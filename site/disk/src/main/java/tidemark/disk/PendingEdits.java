package tidemark.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.disk.Store.Cursor;
import tidemark.disk.Store.Edit;
import tidemark.disk.Store.Snapshot;

/** The edits of a store's next write. */
final class PendingEdits {
  private final Store store;
  private final List<Edit> edits = new ArrayList<>();

  /** Made only when a value is asked for, which most writes never do. */
  private final Map<ByteBuffer, Edit> byKey = new HashMap<>();

  private int indexed;

  PendingEdits(Store store) {
    this.store = store;
  }

  void add(Edit edit) {
    edits.add(edit);
  }

  boolean isEmpty() {
    return edits.isEmpty();
  }

  /** The change that a key will hold after the write. */
  byte @Nullable [] valueAt(byte[] key) {
    for (; indexed < edits.size(); indexed++) {
      byKey.put(ByteBuffer.wrap(edits.get(indexed).key()), edits.get(indexed));
    }
    Edit edit = byKey.get(ByteBuffer.wrap(key));
    if (edit != null) {
      return edit.value();
    }
    try (Snapshot snapshot = store.snapshot();
        Cursor cursor = snapshot.cursor()) {
      return cursor.seek(key) && Arrays.equals(cursor.key(), key) ? cursor.value() : null;
    }
  }

  void write() {
    // A store takes keys in order far sooner. The edits of one key keep their order.
    edits.sort(Comparator.comparing(Edit::key, Arrays::compareUnsigned));
    store.write(edits);
    edits.clear();
    byKey.clear();
    indexed = 0;
  }
}
