package tidemark.protocol;

import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.net.Network;

/** A {@link Fetched} as it travels, unless a read waits for it. */
public record PackedFetch(UUID history, List<PackedSlice> slices, boolean isLinkFull) {
  public long rowBytes() {
    return slices.stream().mapToLong(PackedSlice::rowBytes).sum();
  }

  /** Work for a worker thread. */
  public Fetched unpack() {
    if (rowBytes() > Network.MAX_MESSAGE_BYTES) {
      throw ByteReader.malformed();
    }
    return new Fetched(history, slices.stream().map(PackedSlice::unpack).toList(), isLinkFull);
  }

  public PackedFetch leaving(Branch branch) {
    return new PackedFetch(branch.epochOf(history), slices, isLinkFull);
  }

  public PackedFetch entering(Branch branch) {
    long ts = slices.stream().mapToLong(PackedSlice::snapshotTs).max().orElse(0);
    return new PackedFetch(branch.historyOf(history, ts), slices, isLinkFull);
  }

  public void writeTo(ByteWriter out) {
    out.uuid(history).list(slices, PackedSlice::writeTo).bool(isLinkFull);
  }

  public static PackedFetch readFrom(ByteReader in) {
    return new PackedFetch(in.uuid(), in.list(PackedSlice::readFrom), in.bool());
  }
}
