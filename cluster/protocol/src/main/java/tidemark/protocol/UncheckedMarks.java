package tidemark.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import tidemark.core.Scheduler;
import tidemark.origin.LogMark;

/**
 * The marks that a cache has met and home has yet to find in its log. They go with the cache's
 * probes, so a proof that answers one vouches for them.
 *
 * <p>Within one run of home, a mark stands for all earlier ones. A resumed home is another run, but
 * nothing comes while a machine is put back. So a mark gives way to the next, unless it was the
 * newest for a while.
 */
public final class UncheckedMarks {
  private static final long A_WHILE_NANOS = 100 * Scheduler.MILLIS;

  /** Beyond this, the one that was the newest for the shortest time gives way. */
  private static final int MAX_KEPT = 16;

  /** Probes that were sent after {@code askedNanos} have it. */
  private record Kept(LogMark mark, long askedNanos, long stoodNanos) {}

  private record Question(List<LogMark> marks, long askedNanos, Consumer<Boolean> verdict) {}

  private final LongSupplier probeClock;
  private final List<Kept> kept = new ArrayList<>();
  private final List<Question> questions = new ArrayList<>();
  private LogMark newest = LogMark.NONE;
  private long newestNanos;

  UncheckedMarks(LongSupplier probeClock) {
    this.probeClock = probeClock;
  }

  public LogMark newest() {
    return newest;
  }

  void onNewest(LogMark mark) {
    long nowNanos = probeClock.getAsLong();
    if (hasStood(nowNanos)) {
      keep(new Kept(newest, newestNanos + A_WHILE_NANOS, nowNanos - newestNanos));
    }
    newest = mark;
    newestNanos = nowNanos;
  }

  /** Another log has been met that lacks this mark. */
  void doubt(LogMark mark) {
    if (kept.stream().noneMatch(each -> each.mark.equals(mark))) {
      keep(new Kept(mark, probeClock.getAsLong(), Long.MAX_VALUE));
    }
  }

  private void keep(Kept added) {
    kept.add(added);
    if (kept.size() > MAX_KEPT) {
      kept.stream().min(Comparator.comparingLong(Kept::stoodNanos)).ifPresent(kept::remove);
    }
  }

  private boolean hasStood(long nowNanos) {
    return !newest.isNone() && nowNanos - newestNanos >= A_WHILE_NANOS;
  }

  /** Only the latest question is answered. */
  void ask(List<LogMark> marks, Consumer<Boolean> verdict) {
    questions.clear();
    questions.add(new Question(marks, probeClock.getAsLong(), verdict));
  }

  List<LogMark> all() {
    return held(!newest.isNone()).toList();
  }

  /** Those that a probe must have if it is sent now. As a rule there are none. */
  public List<LogMark> toProbe() {
    return Stream.concat(
            held(hasStood(probeClock.getAsLong())),
            questions.stream().flatMap(question -> question.marks.stream()))
        .toList();
  }

  private Stream<LogMark> held(boolean withNewest) {
    return Stream.concat(
        kept.stream().map(Kept::mark), withNewest ? Stream.of(newest) : Stream.empty());
  }

  /** Whether one of the cache's is from before the log that home keeps, and so beyond checking. */
  public boolean predate(long keptAfterTs) {
    return held(!newest.isNone()).anyMatch(mark -> mark.ts() < keptAfterTs);
  }

  /** Home has answered a probe that was sent at this time. */
  public void onProof(long sentNanos, long keptAfterTs) {
    kept.removeIf(each -> each.askedNanos < sentNanos);
    List<Question> answered =
        questions.stream().filter(each -> each.askedNanos < sentNanos).toList();
    questions.removeAll(answered);
    answered.forEach(
        each -> each.verdict.accept(each.marks.stream().allMatch(it -> it.ts() >= keptAfterTs)));
  }
}
