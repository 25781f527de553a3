/** A cache's disk as a folder with RocksDB in it. Its calls block. */
@NullMarked
package tidemark.disk.rocks;

import org.jspecify.annotations.NullMarked;
