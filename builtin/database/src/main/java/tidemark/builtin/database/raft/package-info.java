/** The replicated log on Apache Ratis. It runs on Ratis's threads. */
package tidemark.builtin.database.raft;
