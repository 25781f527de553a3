package tidemark.store.state;

import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.origin.Epochs;

/**
 * A committed entry, named so that no other log can have the name. Raft's term and index will not
 * do, since replicas that start on earlier copies of their folders use both again.
 *
 * @param tenure tells it from another entry at its index
 * @param epoch does so too, with {@code closedTs}, once a log has dropped that index
 */
public record Milestone(long index, long tenure, UUID epoch, long closedTs) {
  /** Every log has it. */
  public static final Milestone NONE = new Milestone(-1, 0, Epochs.NO_EPOCH, 0);

  public ByteWriter writeTo(ByteWriter out) {
    return out.int64(index).int64(tenure).uuid(epoch).int64(closedTs);
  }

  public static Milestone readFrom(ByteReader in) {
    return new Milestone(in.int64(), in.int64(), in.uuid(), in.int64());
  }
}
