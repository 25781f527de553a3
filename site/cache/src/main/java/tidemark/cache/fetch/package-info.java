/**
 * Decides which rows a node should hold, and gets them from neighbours and from home. It runs on
 * the node's scheduler thread, and never answers a read.
 */
package tidemark.cache.fetch;
