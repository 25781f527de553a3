/**
 * Sorted rows in layers over an abstract storage, and the limits and threads that the whole store
 * shares. A view is immutable, and any thread that has retained it may read it.
 */
package tidemark.store.rows;
