package tidemark.origin;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Names one unbroken line of commits. A restore starts a new one.
 *
 * @param lost the spans of timestamps that restores have discarded
 * @param epochs tell this line from another that went on from a copy of the same disk
 */
public record History(UUID id, List<Span> lost, Epochs epochs) {

  /** The timestamps above {@code afterTs} and up to {@code throughTs}. */
  public record Span(long afterTs, long throughTs) {}

  /** One that has just begun. Its first epoch has the same id. */
  public History(UUID id, List<Span> lost) {
    this(id, lost, Epochs.startingWith(id));
  }

  public History inEpoch(UUID epoch, long afterTs, long skippedThroughTs) {
    return new History(
        id,
        lost,
        epochs.then(new Epochs.Epoch(epoch, afterTs, Math.max(afterTs, skippedThroughTs))));
  }

  /** The one that a restore starts, having discarded a span. What was skipped stays lost. */
  public History restoredAs(UUID newId, Span discarded) {
    Stream<Span> skipped =
        epochs.list().stream()
            .filter(epoch -> epoch.skippedThroughTs() > epoch.afterTs())
            .map(epoch -> new Span(epoch.afterTs(), epoch.skippedThroughTs()));
    return new History(newId, Stream.concat(lost.stream(), skipped).toList()).losing(discarded);
  }

  public History reaching(LogMark mark) {
    return new History(id, lost, epochs.reaching(mark));
  }

  public History losing(Span span) {
    return new History(id, Stream.concat(lost.stream(), Stream.of(span)).toList(), epochs);
  }

  public boolean hasLost(long ts) {
    // The last span is the highest, and most tokens are absent or recent.
    if (ts > 0 && !lost.isEmpty() && ts <= lost.getLast().throughTs) {
      for (Span span : lost) {
        if (ts > span.afterTs && ts <= span.throughTs) {
          return true;
        }
      }
    }
    return epochs.skips(ts);
  }

  public void writeTo(ByteWriter out) {
    out.uuid(id).list(lost, (span, to) -> to.varLong(span.afterTs).varLong(span.throughTs));
    epochs.writeTo(out);
  }

  /** It must come last, since folders of the first two formats store no epochs. */
  public static History readFrom(ByteReader in) {
    UUID id = in.uuid();
    List<Span> lost = in.list(from -> new Span(from.varLong(), from.varLong()));
    return in.remaining() == 0 ? new History(id, lost) : new History(id, lost, Epochs.readFrom(in));
  }
}
