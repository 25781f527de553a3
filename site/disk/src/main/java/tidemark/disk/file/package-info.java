/** A cache's disk as a folder with one file of rows. Its calls block. */
@NullMarked
package tidemark.disk.file;

import org.jspecify.annotations.NullMarked;
