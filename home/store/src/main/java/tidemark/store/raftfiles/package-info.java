/**
 * Reads, repairs and replays the files of a Raft log that no server has open. The built-in database
 * restores itself with these, and a mirror opens the folder of a release that kept such a log.
 */
package tidemark.store.raftfiles;
