package tidemark.protocol;

import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.origin.ReadResult;
import tidemark.results.Fill;
import tidemark.results.Source;
import tidemark.sql.Call;

/**
 * A read that is forwarded home.
 *
 * @param pinnedTs the one snapshot that it must reflect, or 0
 * @param shared whether a result that home keeps for all sites will do
 */
public record HomeRead(Call call, Floor floor, long pinnedTs, boolean shared) {

  /**
   * Home's answer.
   *
   * @param floorTs the floor as home proved it, in {@code history}
   */
  public record Answer(UUID history, long floorTs, Fill fill, List<Chain.Link> links) {
    public Answer(UUID history, long floorTs, Fill fill) {
      this(history, floorTs, fill, List.of());
    }

    public Answer linkedTo(Chain chain) {
      return new Answer(history, floorTs, fill, chain.linksAt(LongStream.of(fill.throughTs())));
    }

    public void writeTo(ByteWriter out) {
      fill.writeTo(out.uuid(history).varLong(floorTs));
      Chain.write(links, 0, out);
    }

    public static Answer readFrom(ByteReader in) {
      return new Answer(in.uuid(), in.varLong(), Fill.readFrom(in), Chain.read(0, in));
    }

    public Answer leaving(Branch branch) {
      return new Answer(
          branch.epochOf(history),
          floorTs,
          fill,
          branch.linksAt(history, LongStream.of(fill.throughTs()), links));
    }

    public Answer entering(Branch branch) {
      return new Answer(branch.historyOf(history, fill.throughTs(), links), floorTs, fill, links);
    }

    /** The result for the client, labelled no higher than it need be. */
    public ReadResult toResult(long pinnedTs, Source source) {
      long label = pinnedTs != 0 ? pinnedTs : Math.max(fill.fromTs(), floorTs);
      return new ReadResult(
          fill.rows(),
          label,
          fill.catalogVersion(),
          source,
          history,
          fill.scanned(),
          fill.throughTs(),
          null);
    }
  }

  public HomeRead leaving(Branch branch) {
    return new HomeRead(call, floor.leaving(branch), pinnedTs, shared);
  }

  public void writeTo(ByteWriter out) {
    call.writeTo(out);
    floor.writeTo(out);
    out.varLong(pinnedTs).bool(shared);
  }

  public static HomeRead readFrom(ByteReader in) {
    return new HomeRead(Call.readFrom(in), Floor.readFrom(in), in.varLong(), in.bool());
  }
}
