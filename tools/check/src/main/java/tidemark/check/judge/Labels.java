package tidemark.check.judge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Watermark;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;

/** Checks that each timestamp is high enough. {@link Replay} checks that the rows go with it. */
final class Labels {
  private Labels() {}

  static void judgeCommits(History history, Findings findings) {
    HighWater seen = HighWater.ofLabels(history);
    Set<Long> commitTimestamps = new HashSet<>();
    for (Write write : history.commits()) {
      long earlierTs = seen.before(write.sentUs());
      findings.check(
          Promise.ONE_ORDER,
          commitTimestamps.add(write.commitTs()) && write.commitTs() > earlierTs,
          () -> "its timestamp is another's, or not above %d: %s".formatted(earlierTs, write));
    }
  }

  static void judgeReads(History history, Findings findings) {
    HighWater confirmed = HighWater.ofCommits(history);
    Map<String, HighWater> recovered = new HashMap<>();
    for (Watermark mark : history.all(Watermark.class)) {
      recovered.computeIfAbsent(mark.node(), _ -> new HighWater()).add(mark.seenUs(), mark.ts());
    }
    for (Read read : history.labelledReads()) {
      if (read.token() > 0) {
        findings.check(Promise.TOKEN, read.label() >= read.token(), read::toString);
      }
      long dueTs = confirmed.before(read.freshAsOfUs());
      findings.check(
          Promise.FRESH,
          read.label() >= dueTs,
          () -> "%d had been confirmed in time: %s".formatted(dueTs, read));
      HighWater marks = recovered.get(read.node());
      if (read.pinnedTs() > 0) {
        findings.check(Promise.PINNED, read.label() == read.pinnedTs(), read::toString);
      } else if (marks != null) {
        long recoveredTs = marks.before(read.sentUs());
        findings.check(
            Promise.REJOIN,
            read.label() >= recoveredTs,
            () -> "the node had rejoined at %d: %s".formatted(recoveredTs, read));
      }
    }
  }
}
