package tidemark.check.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;
import tidemark.check.model.Form;

/**
 * Learns from the receipts what became of each write. A client that lost its answer never hears the
 * commit timestamp, but the labels of the reads that missed and found its receipt enclose it.
 */
final class Receipts {
  /**
   * A write of unknown outcome that did commit, above {@code afterTs} and by {@code byTs}. One that
   * has no receipt may also not have committed.
   */
  record Unplaced(Write write, long afterTs, long byTs) {
    boolean isCertain() {
      return isSigned(write);
    }
  }

  private static final class Sightings {
    long lastMissedTs;
    long firstFoundTs = Long.MAX_VALUE;
    long mostTimes;
  }

  private Receipts() {}

  static List<Unplaced> judge(History history, Findings findings) {
    List<Write> writes = history.all(Write.class).stream().filter(Receipts::isSigned).toList();
    Map<Long, Sightings> sightings = sightings(history, writes);
    HighWater seen = HighWater.ofLabels(history);
    List<Unplaced> unplaced = new ArrayList<>();
    for (Write write : writes) {
      Sightings its = sightings.getOrDefault(write.id(), new Sightings());
      Supplier<String> evidence =
          () ->
              "its receipt is missing at %d, and there %s: %s"
                  .formatted(
                      its.lastMissedTs,
                      its.mostTimes == 0
                          ? "never"
                          : its.mostTimes + " times from " + its.firstFoundTs,
                      write);
      findings.check(Promise.AT_MOST_ONCE, its.mostTimes <= 1, evidence);
      switch (write.outcome()) {
        case COMMITTED -> {
          findings.check(Promise.SAVED, its.lastMissedTs < write.commitTs(), evidence);
          findings.check(Promise.SNAPSHOT, its.firstFoundTs >= write.commitTs(), evidence);
        }
        case FAILED, NO_CHANGE ->
            findings.check(Promise.FAILED_WRITE, its.mostTimes == 0, evidence);
        case UNKNOWN -> {
          long afterTs = Math.max(its.lastMissedTs, seen.before(write.sentUs()));
          findings.check(Promise.UNKNOWN_WRITE, afterTs < its.firstFoundTs, evidence);
          if (its.mostTimes > 0) {
            unplaced.add(
                new Unplaced(write, Math.min(afterTs, its.firstFoundTs - 1), its.firstFoundTs));
          }
        }
      }
    }
    for (Write write : history.all(Write.class)) {
      if (write.outcome() == Outcome.UNKNOWN && !isSigned(write)) {
        unplaced.add(new Unplaced(write, seen.before(write.sentUs()), endOfDoubt(write, history)));
      }
    }
    return unplaced;
  }

  private static long endOfDoubt(Write write, History history) {
    return history.commits().stream()
        .filter(later -> later.sentUs() > write.sentUs() + Write.DOUBT_LIMIT_US)
        .mapToLong(Write::commitTs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  static boolean isSigned(Write write) {
    return write.steps().stream().anyMatch(step -> step.statement().form() == Form.SIGN);
  }

  private static Map<Long, Sightings> sightings(History history, List<Write> writes) {
    List<Long> everyId = writes.stream().map(Write::id).toList();
    Map<Long, Sightings> sightings = new HashMap<>();
    for (Read read : history.answeredReads()) {
      Form form = read.statement().form();
      if (!form.readsReceipts()) {
        continue;
      }
      Map<Long, Long> timesById = new HashMap<>();
      read.rows().forEach(row -> timesById.put(row.getFirst(), row.getLast()));
      for (Long id : form == Form.ALL_RECEIPTS ? everyId : read.statement().args()) {
        Sightings its = sightings.computeIfAbsent(id, _ -> new Sightings());
        Long times = timesById.get(id);
        if (times == null) {
          its.lastMissedTs = Math.max(its.lastMissedTs, read.label());
        } else {
          its.firstFoundTs = Math.min(its.firstFoundTs, read.label());
          its.mostTimes = Math.max(its.mostTimes, times);
        }
      }
    }
    return sightings;
  }
}
