package tidemark.store.recovery;

import org.apache.ratis.server.protocol.TermIndex;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** How far a replica has got in Raft: its term, and the last entry of its log. */
public record Reach(long term, TermIndex last) {
  /** This is also what a candidate with an empty log sends as its last entry. */
  public static final TermIndex NO_ENTRY = TermIndex.valueOf(0, 0);

  public static final Reach NOTHING = new Reach(0, NO_ENTRY);

  boolean hasEntries() {
    return last.getTerm() > 0;
  }

  boolean isCoveredBy(TermIndex entry) {
    return !hasEntries() || entry.compareTo(last) >= 0;
  }

  public Reach max(Reach other) {
    return new Reach(Math.max(term, other.term), isCoveredBy(other.last) ? other.last : last);
  }

  Reach min(Reach other) {
    return new Reach(Math.min(term, other.term), isCoveredBy(other.last) ? last : other.last);
  }

  void writeTo(ByteWriter out) {
    out.int64(term).int64(last.getTerm()).int64(last.getIndex());
  }

  static Reach readFrom(ByteReader in) {
    return new Reach(in.int64(), TermIndex.valueOf(in.int64(), in.int64()));
  }
}
