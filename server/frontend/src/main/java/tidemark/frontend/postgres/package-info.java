/**
 * The server's side of the PostgreSQL wire protocol. Each connection stays on one event loop, and
 * leaves the meaning of statements to its session.
 */
package tidemark.frontend.postgres;
