/**
 * Turns SQL text into shapes and syntax trees, and refuses what the grammar lacks. Any thread may
 * call it. It resolves no names.
 */
package tidemark.sql.syntax;
