/**
 * A DataSource that carries users' tokens through a connection pool. It runs in the application,
 * and depends on nothing else of Tidemark.
 */
package tidemark.client;
