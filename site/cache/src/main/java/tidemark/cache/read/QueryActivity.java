package tidemark.cache.read;

/**
 * How one query shape has fared on a node.
 *
 * @param invalidatedBy the table and columns of the write that last closed one of its results
 */
public record QueryActivity(String sql, long invalidations, String invalidatedBy) {}
