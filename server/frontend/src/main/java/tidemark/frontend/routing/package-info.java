/**
 * Clients' sessions. In front of PostgreSQL, each group of messages is either answered whole in the
 * site ({@code local}), or passed through whole ({@code passage}). Both work on the session's
 * {@code state}, and on what {@code text} makes of its SQL. The built-in database is one more
 * destination for those two, in {@code builtin}.
 */
package tidemark.frontend.routing;
