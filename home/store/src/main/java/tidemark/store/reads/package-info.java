/**
 * Admits queries by the delay that they would meet, and runs them on workers within bounds of time
 * and memory. The scheduler's thread owns it. It reads views, and changes nothing.
 */
package tidemark.store.reads;
