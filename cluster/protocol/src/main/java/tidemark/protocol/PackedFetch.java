package tidemark.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.net.Network;
import tidemark.origin.Extract;
import tidemark.origin.Slice;

/** A {@link Fetched} as it travels, unless a read waits for it. */
public record PackedFetch(
    UUID history, List<PackedSlice> slices, boolean isLinkFull, List<Chain.Link> links) {
  public PackedFetch(UUID history, List<PackedSlice> slices, boolean isLinkFull) {
    this(history, slices, isLinkFull, List.of());
  }

  private LongStream timestamps() {
    return slices.stream().mapToLong(PackedSlice::snapshotTs);
  }

  public long rowBytes() {
    return slices.stream().mapToLong(PackedSlice::rowBytes).sum();
  }

  /**
   * Work for a worker thread.
   *
   * @param addRows completes a slice that has only keys. It is left out if that gives null.
   */
  public Fetched unpack(Function<Slice, @Nullable Slice> addRows) {
    if (rowBytes() > Network.MAX_MESSAGE_BYTES) {
      throw ByteReader.malformed();
    }
    List<Slice> whole = new ArrayList<>();
    for (PackedSlice packed : slices) {
      Slice slice =
          packed.content() == Extract.Content.KEYS
              ? addRows.apply(packed.unpack())
              : packed.unpack();
      if (slice != null) {
        whole.add(slice);
      }
    }
    return new Fetched(history, whole, isLinkFull);
  }

  public long latestTs() {
    return timestamps().max().orElse(0);
  }

  public PackedFetch linkedTo(Chain chain) {
    return new PackedFetch(history, slices, isLinkFull, chain.linksAt(timestamps()));
  }

  public PackedFetch leaving(Branch branch) {
    return new PackedFetch(
        branch.epochOf(history), slices, isLinkFull, branch.linksAt(history, timestamps(), links));
  }

  public PackedFetch entering(Branch branch) {
    return new PackedFetch(branch.historyOf(history, latestTs(), links), slices, isLinkFull, links);
  }

  public void writeTo(ByteWriter out) {
    out.uuid(history).list(slices, PackedSlice::writeTo).bool(isLinkFull);
    Chain.write(links, 0, out);
  }

  public static PackedFetch readFrom(ByteReader in) {
    return new PackedFetch(in.uuid(), in.list(PackedSlice::readFrom), in.bool(), Chain.read(0, in));
  }
}
