package tidemark.store.intake;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.ByteWriter;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Environment;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.ReplicatedLog;

/**
 * Works out seals of changes that nobody made, and throws them away. A follower never runs that
 * code, yet its first seal as the leader is the largest and the most urgent.
 */
public record SealRehearsal(
    Environment environment, StoreLimits limits, ReplicatedLog replicas, Storage storage) {
  private static final int PIECES = 200;
  private static final int PIECE_BYTES = 32 << 10;

  private record Place(Table table, @Nullable RowKey after) {}

  /** The tables take turns, so the large ones get most of the pieces. */
  public void run(View view) {
    Intake intake = new Intake(0, view, environment, limits, _ -> {}, replicas, storage);
    try (Intake.Head head = intake.head()) {
      Queue<Place> places = new ArrayDeque<>();
      intake.catalog().tables().forEach(table -> places.add(new Place(table, null)));
      for (int i = 0; i < PIECES && !places.isEmpty(); i++) {
        Place place = places.remove();
        Delta stored = new Delta(place.table);
        RowKey last = head.readDurable(place.after, PIECE_BYTES, stored);
        boolean hasLongRow = stored.bytes() > 2 * PIECE_BYTES;
        if (!hasLongRow) {
          rehearse(stored, head);
          if (last != null) {
            places.add(new Place(place.table, last));
          }
        }
      }
    } finally {
      intake.close();
    }
  }

  private void rehearse(Delta stored, Intake.Head head) {
    Table table = stored.table();
    Delta changed = new Delta(table);
    stored.forEach(
        (key, row) -> changed.put(key, DraftRehearsal.raised(table, Objects.requireNonNull(row))));
    IntakeWrites writes = new IntakeWrites(storage.crew(), 1, new Allowance(), 0);
    writes.add(changed, head, /* isLogged= */ true);
    var _ = writes.inline();
    writes.appendRecords(new ByteWriter());
  }
}
