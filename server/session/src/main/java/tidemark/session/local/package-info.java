/** Answers groups in the site, or says why only PostgreSQL can. */
package tidemark.session.local;
