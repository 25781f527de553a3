/**
 * One transaction: running its statements, and recording what it read and wrote. One thread at a
 * time owns it. It decides nothing about the order of commits.
 */
package tidemark.builtin.database.txn;
