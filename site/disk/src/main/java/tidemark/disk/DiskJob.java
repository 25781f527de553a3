package tidemark.disk;

import tidemark.core.KeyRange;
import tidemark.log.Frame;
import tidemark.log.LogPoint;
import tidemark.origin.Slice;

/** Work for the disk's writer, which does it in the order that the node met it. */
sealed interface DiskJob {
  /** What a job takes in memory besides its rows. */
  int OVERHEAD_BYTES = 128;

  record Apply(Frame frame) implements DiskJob {}

  record Repair(Frame repair) implements DiskJob {}

  /** Rows to keep, and the recent log that brings them to the frame before this job. */
  record Keep(Slice slice, LogPoint log) implements DiskJob {}

  record Drop(KeyRange range) implements DiskJob {}

  default int bytes() {
    return OVERHEAD_BYTES
        + switch (this) {
          case Apply(Frame frame) -> frame.encoded().length;
          case Repair(Frame repair) -> repair.encoded().length;
          case Keep keep -> keep.slice.entries().length;
          case Drop _ -> 0;
        };
  }
}
