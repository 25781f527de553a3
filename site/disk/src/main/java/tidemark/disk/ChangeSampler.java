package tidemark.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import tidemark.core.Keys;
import tidemark.disk.Store.Cursor;
import tidemark.disk.Store.Edit;
import tidemark.disk.Store.Snapshot;
import tidemark.log.KeyChange;

/**
 * Picks the places where changes are folded into their runs. It samples the changes by their size,
 * which finds the places that have many and needs no count for each run.
 */
final class ChangeSampler {
  private static final int BYTES_PER_SAMPLE = 1536;

  /** Updates cannot pile up beyond one for each row of a run, so they are left for longer. */
  private static final int UPDATED_BYTES_PER_SAMPLE = 8 * BYTES_PER_SAMPLE;

  private static final int OVERHEAD_BYTES = 16;

  /** Each sample is a read of the disk, so even the widest rows do not all cause one. */
  private static final int MAX_COUNTED_BYTES = BYTES_PER_SAMPLE / 4;

  private record Place(int indexId, byte[] key) {}

  private final List<Place> places = new ArrayList<>();
  private long draws;

  void onChange(KeyChange change, int valueBytes) {
    int rowBytes = Math.max(valueBytes, change.before().length);
    int bytes = Math.min(OVERHEAD_BYTES + change.key().length + rowBytes, MAX_COUNTED_BYTES);
    boolean isUpdate = !KeyChange.isAbsent(change.before()) && !KeyChange.isAbsent(change.after());
    int bytesPerSample = isUpdate ? UPDATED_BYTES_PER_SAMPLE : BYTES_PER_SAMPLE;
    if (Math.floorMod(Keys.mix(++draws + change.commitTs()), bytesPerSample) < bytes) {
      places.add(new Place(change.indexId(), change.key()));
    }
  }

  /** The changes must have been written. */
  void fold(Store store) {
    if (places.isEmpty()) {
      return;
    }
    places.sort(
        Comparator.comparingInt(Place::indexId).thenComparing(Place::key, Arrays::compareUnsigned));
    List<Edit> edits = new ArrayList<>();
    try (Snapshot snapshot = store.snapshot();
        Cursor cursor = snapshot.cursor()) {
      for (int next = 0; next < places.size(); ) {
        Place place = places.get(next++);
        byte[] reached = Runs.fold(cursor, place.indexId, place.key, edits::add);
        while (next < places.size()
            && places.get(next).indexId == place.indexId
            && (reached == null || Arrays.compareUnsigned(places.get(next).key, reached) <= 0)) {
          next++;
        }
      }
    }
    places.clear();
    if (!edits.isEmpty()) {
      store.write(edits);
    }
  }
}
