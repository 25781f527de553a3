/**
 * The real network: picks TCP within a site and QUIC between sites, and delivers on the node's
 * scheduler thread. It knows nothing of what messages mean.
 */
package tidemark.transport;
