/**
 * What the SQL engine takes and gives: a call, a source of rows, a result and the ranges that it
 * read. Its values are immutable, and a cursor belongs to one run. It touches only core.
 */
package tidemark.sql;
