/**
 * The gateway runs in PostgreSQL what the sites pass through. It needs no store and no mirror, only
 * the {@code Timeline} that turns positions of the WAL into tokens. All of it belongs to one
 * thread.
 *
 * <p>A statement's way leads through these packages, each of which uses only those after it:
 *
 * <ol>
 *   <li>{@code protocol} takes a session's messages, and holds each reply until it has its token.
 *   <li>{@code logins} checks a password, and reads how the session starts.
 *   <li>{@code convoy} lets reads share a connection, and {@code verdict} says what a transaction
 *       has done. {@code probe} has the queries that show which rows a statement has changed.
 *   <li>{@code lending} decides who gets which connection, and when.
 *   <li>{@code tokens} makes tokens, and {@code catalog} takes the looks that they need.
 * </ol>
 *
 * <p>Its connections and what sessions keep on them are in {@code tidemark.pgclient}.
 */
package tidemark.gateway;
