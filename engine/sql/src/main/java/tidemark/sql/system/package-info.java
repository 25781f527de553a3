/**
 * Shows a catalog as PostgreSQL's system tables, and has the functions that tools apply to them. It
 * runs on the thread of the session that asks, and reads no table of a user's.
 */
package tidemark.sql.system;
