/**
 * Wires one process together, and owns its threads, metrics and pages. It may touch every part of a
 * server.
 */
package tidemark.node;
