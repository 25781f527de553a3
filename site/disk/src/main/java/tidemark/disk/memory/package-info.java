/** A cache's disk for the simulator and for tests, with a disk's faults. It is for one thread. */
@NullMarked
package tidemark.disk.memory;

import org.jspecify.annotations.NullMarked;
