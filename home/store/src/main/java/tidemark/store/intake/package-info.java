/**
 * The door by which another database's commits enter the store, which is then a mirror and runs no
 * writes itself. The follower's own threads use it, and the sequencer's reports what is durable.
 */
package tidemark.store.intake;
