package tidemark.protocol;

import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.origin.Slice;

/**
 * Slices, with the history that they come from.
 *
 * @param isLinkFull whether the sender has lately had more for the asker's site than the link
 *     carries
 */
public record Fetched(
    UUID history, List<Slice> slices, boolean isLinkFull, List<Chain.Link> links) {
  public Fetched(UUID history, List<Slice> slices, boolean isLinkFull) {
    this(history, slices, isLinkFull, List.of());
  }

  private LongStream timestamps() {
    return slices.stream().mapToLong(Slice::snapshotTs);
  }

  public Fetched leaving(Branch branch) {
    return new Fetched(
        branch.epochOf(history), slices, isLinkFull, branch.linksAt(history, timestamps(), links));
  }

  public long latestTs() {
    return timestamps().max().orElse(0);
  }

  public Fetched entering(Branch branch) {
    return new Fetched(branch.historyOf(history, latestTs(), links), slices, isLinkFull, links);
  }

  public void writeTo(ByteWriter out) {
    out.uuid(history).list(slices, Slice::writeTo).bool(isLinkFull);
    Chain.write(links, 0, out);
  }

  public static Fetched readFrom(ByteReader in) {
    return new Fetched(in.uuid(), in.list(Slice::readFrom), in.bool(), Chain.read(0, in));
  }

  /** Work for a worker thread. */
  public PackedFetch pack() {
    return new PackedFetch(history, slices.stream().map(PackedSlice::of).toList(), isLinkFull);
  }
}
