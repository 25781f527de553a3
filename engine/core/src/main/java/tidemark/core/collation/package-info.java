/**
 * The order and the case of text under PostgreSQL's collations. Any thread may use it. It calls the
 * machine's C library and ICU, which are what PostgreSQL calls.
 */
package tidemark.core.collation;
