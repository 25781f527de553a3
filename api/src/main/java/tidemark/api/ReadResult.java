package tidemark.api;

import tidemark.sql.ResultRows;

/**
 * The answer to a read.
 *
 * @param label a snapshot that the rows reflect
 * @param catalogVersion the catalog in force at the label, which gave the rows their columns
 */
public record ReadResult(ResultRows rows, long label, long catalogVersion, Source source) {}
