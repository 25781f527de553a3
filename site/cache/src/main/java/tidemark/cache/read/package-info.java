/** Answers a read: from a kept result, from held rows, from a neighbour or from home. */
package tidemark.cache.read;
