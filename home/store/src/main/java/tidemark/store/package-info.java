/**
 * The store of a home node, assembled for a mirror. Only the node that opens it calls these
 * classes. The packages below do the work, and the built-in database stands on them too.
 */
package tidemark.store;
