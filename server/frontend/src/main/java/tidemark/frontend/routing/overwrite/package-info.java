/**
 * Keeps a transaction from committing if it overwrites what it has read, stale, in the site. See
 * {@link tidemark.frontend.routing.overwrite.OverwriteGuard}. It runs on the session's loop.
 */
package tidemark.frontend.routing.overwrite;
