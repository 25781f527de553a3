/**
 * Sessions in front of PostgreSQL. Each group of a client's messages is either answered whole in
 * the site ({@code local}), or passed through whole ({@code passage}). Both work on the session's
 * {@code state}, and on what {@code text} makes of its SQL. A session belongs to its connection's
 * event loop.
 */
package tidemark.frontend.routing;
