/**
 * Runs the shipped sessions, tunnel, pool and mirror in front of the model of PostgreSQL, with
 * clients that speak only its protocol.
 */
package tidemark.simulator.routed;
