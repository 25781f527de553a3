package tidemark.bench.model;

/**
 * A write's place in the order. If its outcome is unknown, the earliest place that it could have.
 */
public record Commit(long commitTs, boolean outcomeUnknown, Write write) {}
