/**
 * Orders transactions, checks them for conflicts and groups them into batches. The sequencer's
 * thread owns it, and lends large transactions to workers. It sees storage and Raft only as
 * interfaces.
 */
package tidemark.builtin.database.commit;
