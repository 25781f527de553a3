package tidemark.origin;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.results.Source;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;

/**
 * The answer to a read.
 *
 * @param label a snapshot that the rows reflect
 * @param catalogVersion the catalog in force at the label, which gave the rows their columns
 * @param history the {@link History} that the label belongs to
 * @param scanned the ranges that gave the rows; none if the result is large
 * @param throughTs the last snapshot that they are known to reflect too
 * @param rest the rows after these, if the result is large
 */
public record ReadResult(
    ResultRows rows,
    long label,
    long catalogVersion,
    Source source,
    UUID history,
    List<Scanned> scanned,
    long throughTs,
    @Nullable RowStream rest) {
  public ReadResult(ResultRows rows, long label, long catalogVersion, Source source, UUID history) {
    this(rows, label, catalogVersion, source, history, List.of(), label, null);
  }

  public ReadResult in(UUID otherHistory) {
    return new ReadResult(
        rows, label, catalogVersion, source, otherHistory, scanned, throughTs, rest);
  }

  public ReadResult labelled(long ts) {
    return new ReadResult(rows, ts, catalogVersion, source, history, scanned, throughTs, rest);
  }

  public ReadResult followedBy(@Nullable RowStream more) {
    return new ReadResult(rows, label, catalogVersion, source, history, scanned, throughTs, more);
  }
}
