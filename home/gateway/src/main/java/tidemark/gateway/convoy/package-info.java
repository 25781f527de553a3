/** Runs many sessions' reads on one connection. */
package tidemark.gateway.convoy;
