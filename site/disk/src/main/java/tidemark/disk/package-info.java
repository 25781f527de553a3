/**
 * The rows that a cache keeps on its local disk. {@link tidemark.disk.DiskTier} belongs to the
 * scheduler's thread, one other thread does all the writing, and any that may block can read.
 */
@NullMarked
package tidemark.disk;

import org.jspecify.annotations.NullMarked;
