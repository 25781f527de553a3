/**
 * A node's way to the gateway at home: streams for sessions on any event loop, and the logins that
 * PostgreSQL has lately accepted. Its state belongs to the node's thread.
 */
package tidemark.session.uplink;
