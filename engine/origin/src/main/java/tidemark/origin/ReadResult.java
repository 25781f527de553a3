package tidemark.origin;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.results.Source;
import tidemark.sql.ResultRows;

/**
 * The answer to a read.
 *
 * @param label a snapshot that the rows reflect
 * @param catalogVersion the catalog in force at the label, which gave the rows their columns
 * @param history the {@link History} that the label belongs to
 * @param rest the rows after these, if the result is large
 */
public record ReadResult(
    ResultRows rows,
    long label,
    long catalogVersion,
    Source source,
    UUID history,
    @Nullable RowStream rest) {
  public ReadResult(ResultRows rows, long label, long catalogVersion, Source source, UUID history) {
    this(rows, label, catalogVersion, source, history, null);
  }

  public ReadResult in(UUID otherHistory) {
    return new ReadResult(rows, label, catalogVersion, source, otherHistory, rest);
  }

  public ReadResult followedBy(@Nullable RowStream more) {
    return new ReadResult(rows, label, catalogVersion, source, history, more);
  }
}
