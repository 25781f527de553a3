/** Made-up rows and writes, on which a starting node exercises its code before clients do. */
@NullMarked
package tidemark.cache.rehearsal;

import org.jspecify.annotations.NullMarked;
