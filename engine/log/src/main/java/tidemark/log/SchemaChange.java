package tidemark.log;

/**
 * A new catalog. It belongs to every partition, and comes before the other records of its commit.
 *
 * @param catalog the encoded catalog, whose version is {@code commitTs}
 */
public record SchemaChange(long commitTs, byte[] catalog) implements LogRecord {}
