/** PostgreSQL's own answers, which the site keeps. */
package tidemark.session.kept;
