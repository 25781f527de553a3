/**
 * Answers the queries that drivers and tools make of PostgreSQL's system catalogs. It runs on the
 * session's event loop, and reads only a Catalog.
 */
package tidemark.frontend.catalog;
