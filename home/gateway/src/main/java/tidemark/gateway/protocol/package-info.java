/** Carries a session's messages between its site's stream and a connection. */
package tidemark.gateway.protocol;
