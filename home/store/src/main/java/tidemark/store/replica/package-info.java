/**
 * One replica over any storage and any replicated log. It applies entries, answers reads, and holds
 * a tenure while it leads. The commits of a tenure come from a mirror's upstream or from a {@code
 * Writer}.
 */
package tidemark.store.replica;
