/** Storage in RocksDB. One thread writes, and any may read. It knows nothing of transactions. */
package tidemark.store.rocks;
