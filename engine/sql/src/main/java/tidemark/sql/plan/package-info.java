/**
 * Binds a syntax tree to a catalog, chooses indexes and the order of joins, and builds the
 * operators. A finished plan is immutable and shared by all threads. It reads rows only through a
 * RowSource.
 */
package tidemark.sql.plan;
