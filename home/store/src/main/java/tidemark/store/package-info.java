/**
 * The mirror's store and the built-in database, assembled on disk or in memory. Only the node that
 * opens it calls these classes. The packages below do the work.
 */
package tidemark.store;
