/**
 * PostgreSQL's types that Tidemark carries without computing on them, and their text. Any thread
 * may use it.
 */
package tidemark.core.opaque;
