/**
 * How the home nodes keep one mirror without a quorum: who leads, and how the others follow and
 * catch up. It runs on a thread of its own, which never waits for a disk. Start at {@code
 * Election}.
 */
package tidemark.store.election;
