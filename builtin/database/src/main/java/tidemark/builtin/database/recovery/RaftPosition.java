package tidemark.builtin.database.recovery;

import org.apache.ratis.server.protocol.TermIndex;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** How far a replica has got in Raft: its term, and the last entry of its log. */
public record RaftPosition(long term, TermIndex last) {
  /** This is also what a candidate with an empty log sends as its last entry. */
  public static final TermIndex NO_ENTRY = TermIndex.valueOf(0, 0);

  public static final RaftPosition NOTHING = new RaftPosition(0, NO_ENTRY);

  boolean hasEntries() {
    return last.getTerm() > 0;
  }

  boolean isCoveredBy(TermIndex entry) {
    return !hasEntries() || entry.compareTo(last) >= 0;
  }

  public RaftPosition max(RaftPosition other) {
    return new RaftPosition(
        Math.max(term, other.term), isCoveredBy(other.last) ? other.last : last);
  }

  RaftPosition min(RaftPosition other) {
    return new RaftPosition(
        Math.min(term, other.term), isCoveredBy(other.last) ? last : other.last);
  }

  void writeTo(ByteWriter out) {
    out.int64(term).int64(last.getTerm()).int64(last.getIndex());
  }

  static RaftPosition readFrom(ByteReader in) {
    return new RaftPosition(in.int64(), TermIndex.valueOf(in.int64(), in.int64()));
  }
}
