package tidemark.disk;

import java.util.concurrent.atomic.AtomicInteger;

/** The disk's rows at one timestamp. It lasts until the writer and all its readers let it go. */
final class DiskView {
  final Format.Contents contents;
  final Store.Snapshot snapshot;
  private final AtomicInteger holders = new AtomicInteger(1);

  DiskView(Format.Contents contents, Store.Snapshot snapshot) {
    this.contents = contents;
    this.snapshot = snapshot;
  }

  /** False if it has ended. */
  boolean retain() {
    return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (holders.decrementAndGet() == 0) {
      snapshot.close();
    }
  }
}
