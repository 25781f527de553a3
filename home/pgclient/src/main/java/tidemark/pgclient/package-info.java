/**
 * Runs a client's session on a connection to PostgreSQL. The gateway and a site's standby both
 * stand on this. Each package uses only those after it:
 *
 * <ol>
 *   <li>{@code connection} dials PostgreSQL, with {@code passwords}.
 *   <li>{@code session} has what sessions and connections keep between transactions.
 *   <li>{@code effects} tells from the catalog what a text can set off.
 * </ol>
 */
package tidemark.pgclient;
