/**
 * What a session has in PostgreSQL between transactions, what a connection has, and the SQL that
 * brings the one to the other.
 */
package tidemark.pgclient.session;
