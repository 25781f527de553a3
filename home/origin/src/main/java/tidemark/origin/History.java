package tidemark.origin;

import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Names one unbroken line of commits. A restore starts a new one.
 *
 * @param lost the spans of timestamps that restores have discarded
 */
public record History(UUID id, List<Span> lost) {

  /** The timestamps above {@code afterTs} and up to {@code throughTs}. */
  public record Span(long afterTs, long throughTs) {}

  public boolean hasLost(long ts) {
    for (Span span : lost) {
      if (ts > span.afterTs && ts <= span.throughTs) {
        return true;
      }
    }
    return false;
  }

  public void writeTo(ByteWriter out) {
    out.uuid(id).list(lost, (span, to) -> to.varLong(span.afterTs).varLong(span.throughTs));
  }

  public static History readFrom(ByteReader in) {
    return new History(in.uuid(), in.list(from -> new Span(from.varLong(), from.varLong())));
  }
}
