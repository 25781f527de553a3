/** Reads and writes the messages of the PostgreSQL protocol. It knows no conversation. */
package tidemark.session.wire;
