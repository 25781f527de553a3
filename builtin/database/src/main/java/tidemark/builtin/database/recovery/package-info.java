/**
 * Decides from the other replicas' answers whether a starting replica may found a cluster, vote or
 * answer. It opens no socket, and each replica's state is behind one lock.
 */
package tidemark.builtin.database.recovery;
