package tidemark.disk;

import tidemark.core.Reply;
import tidemark.log.Frame;

/** Where a disk that is behind gets the log that it has missed. */
public interface PastLog {
  /**
   * Gives some of the log after a timestamp, and maybe more or less than up to the other. It fails
   * with 72000 if that part is no longer kept, and with another code if it may be asked again.
   */
  void fetch(long afterTs, long throughTs, Reply<Frame> reply);
}
