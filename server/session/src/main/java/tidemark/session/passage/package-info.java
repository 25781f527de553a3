/** Passes groups through to PostgreSQL, and follows what they do there. */
package tidemark.session.passage;
