/** Sockets to PostgreSQL's primary, and the thread that they belong to. */
package tidemark.pgclient.connection;
