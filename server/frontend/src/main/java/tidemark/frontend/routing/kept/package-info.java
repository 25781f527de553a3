/** PostgreSQL's own answers, which the site keeps. */
package tidemark.frontend.routing.kept;
