/**
 * The sockets of the PostgreSQL wire protocol: TLS, logging in, cancelling and back-pressure. Each
 * connection stays on one event loop, and leaves the messages to its session.
 */
package tidemark.frontend.postgres;
