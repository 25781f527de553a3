/**
 * Runs the reads that a site cannot on a hot standby beside it, through the gateway's connections
 * and by the gateway's graph of the catalog. {@link tidemark.standby.Gate} has the protocol. All of
 * it belongs to one thread, but for surveys, which block a worker.
 */
package tidemark.standby;
