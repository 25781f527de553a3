/**
 * The text and CSV forms of COPY. A reader or writer belongs to one connection, and touches no
 * socket.
 */
package tidemark.builtin.session.copy;
