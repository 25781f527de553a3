/**
 * The built-in database as the destination of a session's messages. In PostgreSQL's place it gives
 * each statement its meaning, and sends it to the node's Backend as a read or as part of a write.
 */
package tidemark.builtin.session;
