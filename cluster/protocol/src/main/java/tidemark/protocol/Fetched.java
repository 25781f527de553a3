package tidemark.protocol;

import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.origin.Slice;

/**
 * Slices, with the history that they come from.
 *
 * @param isLinkFull whether the sender has lately had more for the asker's site than the link
 *     carries
 */
public record Fetched(UUID history, List<Slice> slices, boolean isLinkFull) {
  public Fetched leaving(Branch branch) {
    return new Fetched(branch.epochOf(history), slices, isLinkFull);
  }

  public long latestTs() {
    return slices.stream().mapToLong(Slice::snapshotTs).max().orElse(0);
  }

  public Fetched entering(Branch branch) {
    return new Fetched(branch.historyOf(history, latestTs()), slices, isLinkFull);
  }

  public void writeTo(ByteWriter out) {
    out.uuid(history).list(slices, Slice::writeTo).bool(isLinkFull);
  }

  public static Fetched readFrom(ByteReader in) {
    return new Fetched(in.uuid(), in.list(Slice::readFrom), in.bool());
  }

  /** Work for a worker thread. */
  public PackedFetch pack() {
    return new PackedFetch(history, slices.stream().map(PackedSlice::of).toList(), isLinkFull);
  }
}
