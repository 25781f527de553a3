/**
 * The cluster's authority, its certificates, and the rules by which nodes trust each other. Any
 * thread may use it. It reads and writes key files, and opens no socket.
 */
package tidemark.transport.tls;
