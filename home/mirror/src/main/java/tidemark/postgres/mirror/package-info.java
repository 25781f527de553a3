/**
 * Keeps the store equal to PostgreSQL's tables. One thread follows and seals; a few more copy
 * tables in the background.
 */
package tidemark.postgres.mirror;
