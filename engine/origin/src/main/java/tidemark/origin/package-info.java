/**
 * The contracts of the authoritative database: what a session may ask of its node, and what a node
 * may ask of a replica. It holds only interfaces and immutable messages.
 */
package tidemark.origin;
