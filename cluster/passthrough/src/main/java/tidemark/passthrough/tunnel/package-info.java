/**
 * Ordered byte streams between a node and the database replicas, over a network that may lose,
 * repeat and reorder messages. No byte is delivered twice, whatever restarts. It knows nothing of
 * what the streams carry, and each end belongs to its scheduler's thread.
 */
package tidemark.passthrough.tunnel;
