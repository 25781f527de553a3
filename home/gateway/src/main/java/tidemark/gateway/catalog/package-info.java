/**
 * Looks at each database's catalog, which transactions share. They run on workers, and are handed
 * back to the gateway's thread.
 */
package tidemark.gateway.catalog;
