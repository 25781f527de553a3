/**
 * Connections between sites: streams for requests, redundant datagrams for the live log, and pacing
 * for bulk data. It has an event loop of its own, and hands messages over to the node's.
 */
package tidemark.transport.quic;
