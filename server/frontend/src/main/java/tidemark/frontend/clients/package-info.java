/** Bounds client connections in number and in memory. Each event loop has its own accounts. */
package tidemark.frontend.clients;
