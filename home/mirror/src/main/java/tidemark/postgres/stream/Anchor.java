package tidemark.postgres.stream;

/**
 * Names a commit. A position alone would not, since a server that goes back in time uses it again.
 *
 * @param position where its commit record starts in the WAL
 * @param micros when it committed, by PostgreSQL's clock
 */
public record Anchor(long position, int xid, long micros) {}
