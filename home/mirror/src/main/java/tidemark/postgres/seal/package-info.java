/**
 * The protocol by which home closes timestamps in front of PostgreSQL, and finds its place again.
 * It knows the server and the store only as interfaces, so the simulator runs it as it is.
 */
package tidemark.postgres.seal;
