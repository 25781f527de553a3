/**
 * Values, keys, rows, errors and their encodings, and the interfaces through which protocol code
 * gets time and metrics. Any thread may use its functions. It touches nothing else of Tidemark.
 */
package tidemark.core;
