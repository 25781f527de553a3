/**
 * The requests that a node sends home, and the client that repeats them until they are answered. It
 * runs on the node's scheduler thread, and is handed its clock and network.
 */
package tidemark.protocol;
