/**
 * Runs in PostgreSQL what the sites pass through, on a bounded number of connections that are
 * logged in as the clients' own roles. All of it belongs to one thread of its own.
 */
package tidemark.pool;
