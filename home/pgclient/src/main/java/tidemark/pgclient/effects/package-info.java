/**
 * Works out from PostgreSQL's catalog all that a statement can do: to which tables, and to its
 * session. Every estimate here errs wide.
 */
@NullMarked
package tidemark.pgclient.effects;

import org.jspecify.annotations.NullMarked;
