/** Plans the statements that change rows or the catalog, and checks a table's constraints. */
package tidemark.sql.write;
