package tidemark.origin;

import java.util.UUID;
import tidemark.results.Source;
import tidemark.sql.ResultRows;

/**
 * The answer to a read.
 *
 * @param label a snapshot that the rows reflect
 * @param catalogVersion the catalog in force at the label, which gave the rows their columns
 * @param history the {@link History} that the label belongs to
 */
public record ReadResult(
    ResultRows rows, long label, long catalogVersion, Source source, UUID history) {}
