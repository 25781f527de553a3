/**
 * Tables, columns and indexes as of one version, and their stored form. A catalog is immutable, so
 * any thread may read it. It knows nothing of statements.
 */
package tidemark.sql.catalog;
