/**
 * The rows that a cache holds, in pages that the log keeps current, and the executor's view of
 * them. It does no input or output.
 */
package tidemark.rows;
