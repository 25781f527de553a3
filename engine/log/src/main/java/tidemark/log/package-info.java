/**
 * The commit log's records and frames, and an index of the recent ones that says whether a range
 * has been written since a timestamp. It does no input or output.
 */
package tidemark.log;
