/**
 * A UDP proxy that delays and drops packets, which stands in for the distance between sites in a
 * development cluster. It has its own threads, and no node depends on it.
 */
package tidemark.transport.emulator;
