package tidemark.store.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tidemark.origin.History;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.Storage.Space;

/** The durable database at one closed timestamp. Whoever retains it must release it. */
public final class View {
  private final Storage.Snapshot stored;
  private final Progress progress;
  private final @Nullable History history;
  private final Plans plans;
  private final List<SortedChunks> runs;
  private final List<Layer> layers = new ArrayList<>();
  private final AtomicInteger users = new AtomicInteger(1);

  /** The runs are those that lie over the storage, oldest first. */
  public View(
      Storage.Snapshot stored,
      Progress progress,
      @Nullable History history,
      Plans plans,
      List<SortedChunks> runs) {
    this.stored = stored;
    this.progress = progress;
    this.history = history;
    this.plans = plans;
    this.runs = runs;
    for (SortedChunks run : runs.reversed()) {
      layers.add(run.asOf(progress.closedTs()));
    }
    layers.add(new StoredRows(stored));
  }

  public Storage.Snapshot stored() {
    return stored;
  }

  public Progress progress() {
    return progress;
  }

  public long closedTs() {
    return progress.closedTs();
  }

  public @Nullable History history() {
    return history;
  }

  public Plans plans() {
    return plans;
  }

  public List<SortedChunks> runs() {
    return runs;
  }

  /** Topmost first. */
  public List<Layer> layers() {
    return layers;
  }

  /** Throws if the storage is closing, which waits for all that have a cursor open. */
  public void requireOpen() {
    var _ = stored.get(Space.META, new byte[1]);
  }

  public View retain() {
    users.incrementAndGet();
    return this;
  }

  /** For a thread that has not retained it. Returns false if it is too late. */
  public boolean tryRetain() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  public void release() {
    if (users.decrementAndGet() == 0) {
      stored.release();
    }
  }

  private record StoredRows(Storage.Snapshot stored) implements Layer {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return stored.get(Space.ROWS, key);
    }

    @Override
    public Cursor scan(byte[] low, byte[] high, boolean descending) {
      return stored.scan(Space.ROWS, low, high, descending);
    }
  }
}
