/**
 * Runs a query so that its result can later be mended one driving row at a time. A ranking is
 * immutable. It touches only the operators.
 */
package tidemark.sql.patch;
