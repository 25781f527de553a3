package tidemark.store.state;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import tidemark.log.Frame;
import tidemark.origin.LogMark;

/**
 * Works out the log's marks, alike on every replica. They need no random numbers, which a resumed
 * process would draw again.
 */
final class Checksums {
  private Checksums() {}

  /** There is none until an epoch has begun under a release that keeps them. */
  static LogMark after(LogMark last, LogEntry.Batch batch) {
    Frame frame = batch.frame();
    if (last.isNone() || frame.closedTs() == frame.afterTs()) {
      return last;
    }
    byte[] head =
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(last.checksum())
            .putLong(frame.closedTs())
            .putLong(batch.micros())
            .array();
    long checksum = sum(new CRC32C(), head, frame) << Integer.SIZE | sum(new CRC32(), head, frame);
    return new LogMark(last.epoch(), frame.closedTs(), checksum);
  }

  private static long sum(Checksum checksum, byte[] head, Frame frame) {
    checksum.update(head);
    checksum.update(frame.encoded());
    return checksum.getValue();
  }
}
