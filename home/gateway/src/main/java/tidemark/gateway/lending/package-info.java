/**
 * Lends a bounded number of connections, which are logged in as the clients' own roles, and sheds
 * what PostgreSQL has no room for.
 */
package tidemark.gateway.lending;
