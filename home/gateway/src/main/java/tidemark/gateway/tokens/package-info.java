/** Turns positions of the WAL into tokens, across restarts and failovers. */
package tidemark.gateway.tokens;
