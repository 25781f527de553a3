/**
 * The replicated log on Apache Ratis: its server, its files and their repair. It runs on Ratis's
 * threads.
 */
package tidemark.store.raft;
