/**
 * The built-in database, assembled on disk or in memory from the store, its transactions and Raft.
 * Only the node that opens it calls these classes.
 */
package tidemark.builtin.database;
