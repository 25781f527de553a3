/** A node's ports for clients. It reaches data only through a Backend. */
package tidemark.frontend;
