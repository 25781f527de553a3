/**
 * Kept results, and the view of the log against which they are checked. Caches and home both keep
 * results this way. It does no input or output.
 */
package tidemark.results;
