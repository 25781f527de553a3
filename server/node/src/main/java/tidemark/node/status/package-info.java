/**
 * Gathers each node's report, and makes the overview that the status page shows. It runs on the
 * node's scheduler thread.
 */
package tidemark.node.status;
