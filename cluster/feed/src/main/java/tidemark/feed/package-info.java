/**
 * Both ends of the log's stream, the probes that prove freshness, and a site's membership. It runs
 * on the node's scheduler thread, and is handed its clock, network and randomness.
 */
package tidemark.feed;
