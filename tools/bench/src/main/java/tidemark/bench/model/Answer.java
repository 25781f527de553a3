package tidemark.bench.model;

/**
 * What a node answered, and what it owed.
 *
 * @param freshnessFloor the highest commit confirmed 2 s or more before the read began
 */
public record Answer(
    Read read,
    byte[] rows,
    long label,
    long token,
    long freshnessFloor,
    String node,
    String source) {}
