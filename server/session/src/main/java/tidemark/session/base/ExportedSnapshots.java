package tidemark.session.base;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What the snapshots cover that a node's sessions have lately exported. Any thread may call it. */
public final class ExportedSnapshots {
  private static final int MAX_SNAPSHOTS = 1_024;

  /** What was known just before a snapshot could be taken. */
  public record Floor(long token, long nanos) {
    /** Of a snapshot that may be of any age. */
    public static final Floor NONE = new Floor(0, 0);
  }

  private final SequencedMap<String, Floor> byName = new LinkedHashMap<>();

  public synchronized void add(String name, Floor floor) {
    byName.putLast(name, floor);
    if (byName.size() > MAX_SNAPSHOTS) {
      byName.pollFirstEntry();
    }
  }

  public synchronized Floor floorOf(String name) {
    return byName.getOrDefault(name, Floor.NONE);
  }
}
