/** Binds the names and types of a query to a catalog, and builds its operators. */
package tidemark.sql.bind;
