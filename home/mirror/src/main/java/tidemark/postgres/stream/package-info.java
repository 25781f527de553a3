/**
 * Reads PostgreSQL's logical replication stream, on a thread of its own, and hands on whole commits
 * in order. It knows nothing of the mirror's tables.
 */
package tidemark.postgres.stream;
