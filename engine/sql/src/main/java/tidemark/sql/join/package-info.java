/** Chooses the order of a query's relations, and the index by which each is read. */
package tidemark.sql.join;
