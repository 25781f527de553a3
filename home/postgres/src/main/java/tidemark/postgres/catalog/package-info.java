/**
 * What PostgreSQL's catalog says, which of its tables can be followed, and how they appear in the
 * catalog that sites get. Everything here is immutable, and reads through the caller's connection.
 */
package tidemark.postgres.catalog;
