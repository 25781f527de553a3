package tidemark.origin;

import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * How far a cache has had the log. A database of that history which lacks this point has gone back.
 */
public record Testimony(UUID history, UUID epoch, long ts) {
  public static final Testimony NONE = new Testimony(Epochs.NO_EPOCH, Epochs.NO_EPOCH, 0);

  /** Whether it goes beyond a log, or lies off it. Only a leader can be sure to have all. */
  public boolean contradicts(History other, long closedTs) {
    Epochs epochs = other.epochs();
    return history.equals(other.id())
        && (epochs.lacks(epoch, ts) || (epoch.equals(epochs.current()) && ts > closedTs));
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.uuid(history).uuid(epoch).varLong(ts);
  }

  public static Testimony readFrom(ByteReader in) {
    return new Testimony(in.uuid(), in.uuid(), in.varLong());
  }
}
