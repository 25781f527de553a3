/**
 * Indexes of rows in one file: a tree of three levels that is copied on writing.
 *
 * <p>Rows lie in compressed <i>blocks</i> of about 4 KB, so a look-up is one read of the device. A
 * <i>shelf</i> lists some dozens of blocks, each with the changes that have not been folded into it
 * yet. The <i>root</i> lists the shelves. Only the root is always in memory.
 *
 * <p>Nothing that the saved root leads to is overwritten until a newer root has been saved, and
 * each node's checksum is in its parent. So after a crash the file reads as at a save, or fails.
 * See journal/rows-on-disk.md.
 */
@NullMarked
package tidemark.disk.blocks;

import org.jspecify.annotations.NullMarked;
