/**
 * What a write can have done to a table's rows, as far as its text and values tell. A site uses
 * this to let reads pass a write that the log has yet to bring. Everything here errs wide.
 */
package tidemark.sql.imprint;
