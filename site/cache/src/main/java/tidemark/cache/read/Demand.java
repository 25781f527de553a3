package tidemark.cache.read;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeRead;
import tidemark.results.Fill;
import tidemark.results.Source;
import tidemark.rows.HeldSnapshot.Gap;
import tidemark.sql.Call;

/** One read on its way through a node, for a client, a neighbour or a background refill. */
public final class Demand {
  /** Takes a read's outcome. */
  public interface Sink {

    void deliver(HomeRead.Answer answer, Source source);

    void fail(SqlException error);

    /** As {@link Reply#isWanted}. */
    default boolean isWanted() {
      return true;
    }

    /** Has the read tried afresh on its client's own thread, if it has one. */
    default boolean handBack() {
      return false;
    }
  }

  /** For a refill that nobody waits for. */
  static final Sink NOBODY =
      new Sink() {
        @Override
        public void deliver(HomeRead.Answer answer, Source source) {}

        @Override
        public void fail(SqlException error) {}
      };

  final Call call;
  public final Floor floor;
  final long pinnedTs;
  final long deadlineNanos;
  final Sink sink;

  /** Whether it may still be passed to another node of the site. */
  public boolean mayHop;

  boolean hasWaitedForLog;

  /** Whether it may go home ahead of the reads in the {@link MissQueues}. */
  boolean hasTurn;

  /** How often rows have been gathered from neighbours for it. */
  int gathers;

  /** The rows that a worker has just found missing, so that it need not be run again to know. */
  @Nullable List<Gap> metGaps;

  /** The farthest place that it has had to wait for so far. */
  Source source = Source.NODE;

  public Demand(Call call, Floor floor, long pinnedTs, long deadlineNanos, Sink sink) {
    this.call = call;
    this.floor = floor;
    this.pinnedTs = pinnedTs;
    this.deadlineNanos = deadlineNanos;
    this.sink = sink;
  }

  /** Whether a result that is right from one timestamp through another will do. */
  boolean accepts(long fromTs, long throughTs) {
    return throughTs >= floor.ts() && (pinnedTs == 0 || fromTs <= pinnedTs);
  }

  void waitedFor(Source place) {
    source = place.compareTo(source) > 0 ? place : source;
  }

  void deliver(Fill fill) {
    sink.deliver(new HomeRead.Answer(floor.history(), floor.ts(), fill), source);
  }

  /** Gives it the outcome of a run, if that has one. */
  boolean conclude(Attempt attempt) {
    if (attempt instanceof Attempt.Answered answered) {
      deliver(answered.fill());
    } else if (attempt instanceof Attempt.Failed failed) {
      sink.fail(failed.error());
    } else {
      return false;
    }
    return true;
  }

  public HomeRead toRequest() {
    return new HomeRead(call, floor, pinnedTs, /* shared= */ true);
  }

  /** A read of the same query, for nobody, that only a result newer than a timestamp satisfies. */
  Demand refillAfter(long ts) {
    Floor newer = new Floor(floor.history(), 0, ts + 1, true);
    Demand refill = new Demand(call, newer, 0, deadlineNanos, NOBODY);
    refill.mayHop = mayHop;
    return refill;
  }
}
