package tidemark.core;

/**
 * A server that runs as a primary, as a home node describes it to caches that have two homes.
 *
 * @param cluster the id of the node's {@link ServerRecord}; empty if it has none
 * @param adoption the last that the server shows
 * @param hasSeat false if the cluster's record does not list it, as it has only been promoted
 */
public record HomePrimary(String cluster, long adoption, boolean hasSeat) {}
