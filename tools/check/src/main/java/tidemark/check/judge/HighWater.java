package tidemark.check.judge;

import java.util.Map;
import java.util.TreeMap;
import tidemark.check.history.History;

/** The highest timestamp that had been seen by each moment. */
final class HighWater {
  /** Rises with its keys. */
  private final TreeMap<Long, Long> tsByUs = new TreeMap<>();

  void add(long seenUs, long ts) {
    if (ts <= before(seenUs + 1)) {
      return;
    }
    tsByUs.put(seenUs, ts);
    for (var later = tsByUs.higherEntry(seenUs);
        later != null && later.getValue() <= ts;
        later = tsByUs.higherEntry(seenUs)) {
      tsByUs.remove(later.getKey());
    }
  }

  long before(long us) {
    Map.Entry<Long, Long> entry = tsByUs.lowerEntry(us);
    return entry == null ? 0 : entry.getValue();
  }

  /** Of every label and commit timestamp that reached a client. */
  static HighWater ofLabels(History history) {
    HighWater seen = ofCommits(history);
    history.answeredReads().forEach(read -> seen.add(read.answeredUs(), read.label()));
    return seen;
  }

  static HighWater ofCommits(History history) {
    HighWater confirmed = new HighWater();
    history.commits().forEach(write -> confirmed.add(write.answeredUs(), write.commitTs()));
    return confirmed;
  }
}
