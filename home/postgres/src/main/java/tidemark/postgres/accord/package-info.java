/**
 * What home nodes must agree on, with no quorum and no store: the {@code Offsets} that turn
 * positions of the WAL into timestamps, and the {@code Budget} of connections. They tell each other
 * in two ways, of which one is enough: on a {@code Board} in PostgreSQL, and by {@code Gossip}.
 */
package tidemark.postgres.accord;
