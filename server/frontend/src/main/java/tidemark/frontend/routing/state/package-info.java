/**
 * The one session stack, for either kind of database: a session's queue, settings, statements and
 * portals, the {@code Run} that interprets its messages, and what one event loop's sessions share.
 */
package tidemark.frontend.routing.state;
