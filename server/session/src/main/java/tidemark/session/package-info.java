/**
 * Clients' sessions. In front of PostgreSQL, each group of messages is either answered whole in the
 * site ({@code local}), or passed through whole ({@code passage}). Both work on the session's
 * {@code state}, and on what {@code text} makes of its SQL. The built-in database's sessions stand
 * on {@code base} and {@code requests} too.
 */
package tidemark.session;
