/** Where the user's PostgreSQL is, and Tidemark's own blocking connections to it. */
package tidemark.postgres.connect;
