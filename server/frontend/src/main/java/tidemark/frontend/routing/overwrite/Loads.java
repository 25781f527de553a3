package tidemark.frontend.routing.overwrite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tidemark.core.Scheduler;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.routing.session.Routing;

/**
 * The {@link Load}s of a session that are not known to be fresh, in or out of a transaction. One
 * that was stale is kept however long ago it was.
 */
final class Loads {
  private static final long MAX_BYTES = 16 << 20;
  private static final int MAX_OF_TRANSACTION = 2_048;

  /** Of all of a loop's sessions: for answers that await their verdicts, and for what was stale. */
  private static final long MAX_LOOP_BYTES = 8 << 20;

  /** So much is a session's whatever the others hold. */
  private static final long OWN_BYTES = 32 << 10;

  /** It also bounds what one write has to compare. */
  private static final long MAX_STALE_BYTES = 2 << 20;

  /** Of old reads that only PostgreSQL can judge. A write has no time to ask about more. */
  private static final int MAX_UNASKED = 64;

  /** A write that comes more reads after one that has waited is no reason for others to wait. */
  private static final int MAX_READS_BETWEEN = 16;

  /** Of earlier transactions' stale loads. The older half then makes way for a summary. */
  private static final int MAX_STALE = 64;

  /** Each takes a connection of the pool's. The others wait for a place, or for the log. */
  private static final int MAX_ASIDES = 4;

  private static final long POLL_NANOS = 20 * Scheduler.MILLIS;
  private static final long IDLE_POLL_NANOS = 100 * Scheduler.MILLIS;
  private static final long MAX_POLL_NANOS = 500 * Scheduler.MILLIS;

  /** For so long any number of reads may await a second look. */
  private static final long ASKING_NANOS = 5 * Scheduler.SECONDS;

  private final RoutedSession client;
  private final Routing routing;
  private final Rereads rereads;
  private final PoolMates mates;

  /** Those for which the log has yet to come, and then the others. Both are in order. */
  private final ArrayDeque<Load> waiting = new ArrayDeque<>(0);

  private final List<Load> doubted = new ArrayList<>(0);

  /** By shape, the last reads that waited to be fresh. */
  private final Map<String, Awaited> awaited = new LinkedHashMap<>(0);

  private record Awaited(long number, List<Layout> tables) {}

  private long count;

  /** The number of the first read of the open transaction. */
  private long transactionStart;

  private long answerBytes;
  private long staleBytes;
  private boolean willPoll;
  private long headStartNanos;

  Loads(RoutedSession client, PoolMates mates) {
    this.mates = mates;
    this.client = client;
    routing = client.routing;
    rereads = new Rereads(routing);
  }

  /** Whether no write can have anything to do with them. */
  boolean isEmpty() {
    return waiting.isEmpty() && doubted.isEmpty() && awaited.isEmpty();
  }

  boolean hasAnyOfTransaction() {
    return count > transactionStart && all().anyMatch(this::isOfTransaction);
  }

  boolean isOfTransaction(Load load) {
    return load.number >= transactionStart;
  }

  /** Of all reads that the session has made. */
  long count() {
    return count;
  }

  /** Outside a transaction they count against their loop's allowance instead. */
  long heldBytes() {
    return count > transactionStart ? answerBytes : 0;
  }

  Stream<Load> all() {
    return Stream.concat(doubted.stream(), waiting.stream());
  }

  void add(Given given, boolean isInTransaction) {
    long number = count++;
    if (given.isFresh() || !routing.checksReads) {
      maybeNoteReread(given, number);
      mates.onRead(given, null, isInTransaction);
      onAwaited(given);
      return;
    }
    long bytes = Load.bytesOf(given);
    boolean hasRoom =
        isInTransaction
            ? answerBytes + staleBytes + bytes <= MAX_BYTES
                && waiting.size() + doubted.size() < MAX_OF_TRANSACTION
            : answerBytes + bytes <= MAX_LOOP_BYTES / 2
                && (routing.uncheckedBytes + bytes <= MAX_LOOP_BYTES
                    || answerBytes + bytes <= OWN_BYTES);
    Load last = waiting.peekLast();
    if (hasRoom
        || last == null
        || (isInTransaction && !isOfTransaction(last))
        || !last.absorbs(given)) {
      maybeNoteReread(given, number);
      Load load = new Load(client, rereads, given, number, hasRoom);
      waiting.add(load);
      mates.onRead(given, hasRoom ? load : null, isInTransaction);
      charge(answerBytes + load.heldBytes(), staleBytes);
      if (isInTransaction
          && routing.loadShapes.expectsWrite(client.admission, given.shape())
          && countAsides() < MAX_ASIDES) {
        load.maybeAskPostgres();
      }
    }
    pollLater(isInTransaction ? POLL_NANOS : IDLE_POLL_NANOS);
  }

  private void maybeNoteReread(Given given, long number) {
    if (!waiting.isEmpty() || !doubted.isEmpty()) {
      rereads.add(number, given.asked(), given, given.isEmpty());
    }
  }

  private void onAwaited(Given given) {
    if (client.onFreshRead(given.shape())) {
      forgetOldWaits();
      awaited.put(given.shape(), new Awaited(count, Layout.allOf(given.tables(), given.targets())));
    }
  }

  private void forgetOldWaits() {
    awaited.values().removeIf(read -> count - read.number > MAX_READS_BETWEEN);
  }

  /** How many reads a retry of the open transaction is likely to take. */
  long readsOfRetry() {
    return count - transactionStart + MAX_READS_BETWEEN;
  }

  /** PostgreSQL has answered a query. */
  void onPassedThrough(Asked asked, boolean foundNothing) {
    rereads.add(count++, asked, null, foundNothing);
  }

  void onTransactionEnd() {
    if (!doubted.isEmpty() && isOfTransaction(doubted.getLast())) {
      pollLater(IDLE_POLL_NANOS);
    }
    transactionStart = count;
  }

  /** Whether a write of the open transaction must not commit, as far as is known of a load. */
  boolean forbids(Load load, Overwrite write) {
    boolean isOwn = isOfTransaction(load);
    return load.copiesBehind(write, isOwn)
        .anyMatch(copy -> isOwn || copy.stillForbids(write, load, rereads, routing.nowNanos()));
  }

  /** Gives whether any of them may forbid a write, and marks those. */
  boolean want(Overwrite write) {
    forgetOldWaits();
    for (var shapes = awaited.entrySet().iterator(); shapes.hasNext(); ) {
      var shape = shapes.next();
      if (shape.getValue().tables.stream().anyMatch(write::mayBeOf)) {
        routing.loadShapes.onWorthAwaiting(client.admission, shape.getKey(), routing.nowNanos());
        shapes.remove();
      }
    }
    List<Load> wanted = all().filter(load -> forbids(load, write)).toList();
    for (Load load : wanted) {
      if (!load.isWanted && isOfTransaction(load)) {
        routing.loadShapes.onOverwritten(client.admission, load.shape);
      }
      load.isWanted = true;
    }
    all()
        .filter(load -> !load.isWanted && load.wouldMistake(write))
        .forEach(
            load -> {
              load.isWanted = true;
              headStartNanos = routing.nowNanos() | 1;
            });
    if (write.kind() == Overwrite.Kind.DEFINE) {
      all().forEach(Load::wantEarlyLook);
    }
    return !wanted.isEmpty();
  }

  /** Whether a commit that left now might overtake a second look, and be taken for a missed one. */
  boolean needsHeadStart() {
    return headStartNanos != 0
        && routing.nowNanos() - headStartNanos < Load.HEAD_START_NANOS
        && countAsides() > 0;
  }

  /** Gives what has to run if the client hears that these writes rested on a stale read. */
  Runnable prepareRefusal(List<Overwrite> writes) {
    long start = transactionStart;
    // A read in the refused group itself is one that a retry can rest on.
    long lastRead = count - 1;
    return () -> {
      var refusal = new StaleCopy.Refusal(writes, lastRead, routing.nowNanos());
      all().forEach(load -> load.onRefused(refusal, load.number >= start));
    };
  }

  /** Takes each second look that can be taken now. */
  void look() {
    while (!waiting.isEmpty() && waiting.getFirst().maybeAskSite()) {
      Load load = waiting.removeFirst();
      if (load.isFresh()) {
        load.abandon();
      } else {
        doubted.add(load);
      }
    }
    List<Load> wanted = all().filter(load -> load.isWanted && !load.isSettled()).toList();
    long asides = wanted.isEmpty() ? 0 : countAsides();
    for (Load load : wanted.reversed()) {
      if (!load.isAskingPostgres() && asides < MAX_ASIDES) {
        load.maybeAskPostgres();
        asides += load.isAskingPostgres() ? 1 : 0;
      }
    }
  }

  private long countAsides() {
    return all().filter(Load::isAskingPostgres).count();
  }

  /** A write may have shown that some have been read again. */
  void tidySoon() {
    if (!doubted.isEmpty()) {
      pollLater(IDLE_POLL_NANOS);
    }
  }

  private void pollLater(long nanos) {
    if (!willPoll) {
      willPoll = true;
      var _ = routing.loop.schedule(this::poll, nanos, TimeUnit.NANOSECONDS);
    }
  }

  /** The log tells nobody when it has moved. */
  private void poll() {
    willPoll = false;
    look();
    tidy();
    long leastNanos = count > transactionStart ? POLL_NANOS : IDLE_POLL_NANOS;
    if (!waiting.isEmpty()) {
      pollLater(Math.clamp(waiting.getLast().ageNanos() / 16, leastNanos, MAX_POLL_NANOS));
    } else if (doubted.stream().anyMatch(Loads::awaitsLook)) {
      pollLater(IDLE_POLL_NANOS);
    }
  }

  private static boolean awaitsLook(Load load) {
    return !load.isSettled() && load.ageNanos() <= ASKING_NANOS;
  }

  private void tidy() {
    List<Load> stale = new ArrayList<>(0);
    boolean isShort = routing.staleBytes > MAX_LOOP_BYTES;
    long roomBytes = isShort ? OWN_BYTES : MAX_STALE_BYTES;
    int unasked = 0;
    int fitting = 0;
    for (Load load : List.copyOf(doubted).reversed()) {
      if (isOfTransaction(load) || awaitsLook(load)) {
        continue;
      }
      load.forgetWhatIsGone();
      roomBytes -= load.isFresh() ? 0 : load.heldBytes();
      if (!load.isSettled() && (++unasked > MAX_UNASKED || roomBytes < 0)) {
        load.close();
      }
      if (load.isSettled() && !load.isFresh()) {
        stale.add(load);
        fitting += roomBytes < 0 ? 0 : 1;
      }
    }
    int kept = stale.size() > MAX_STALE ? Math.min(fitting, MAX_STALE / 2) : fitting;
    if (kept < stale.size() && !stale.get(kept).isSummary()) {
      summarize(stale.subList(kept, stale.size()).reversed());
    }
    doubted.stream().filter(Load::isFresh).forEach(Load::abandon);
    doubted.removeIf(Load::isFresh);
    if (waiting.isEmpty() && doubted.isEmpty()) {
      rereads.keepAtMost(0);
    } else if (isShort) {
      rereads.keepAtMost(MAX_STALE / 8);
    }
    long[] bytes = {0, rereads.heldBytes()};
    all()
        .forEach(
            load -> bytes[awaitsLook(load) || isOfTransaction(load) ? 0 : 1] += load.heldBytes());
    charge(bytes[0], bytes[1]);
  }

  private void summarize(List<Load> oldest) {
    Load summary = Load.summaryOf(oldest);
    oldest.forEach(Load::abandon);
    doubted.addFirst(summary);
  }

  private void charge(long ofAnswers, long ofStale) {
    routing.uncheckedBytes += ofAnswers - answerBytes;
    routing.staleBytes += ofStale - staleBytes;
    answerBytes = ofAnswers;
    staleBytes = ofStale;
  }

  void close() {
    all().forEach(Load::abandon);
    waiting.clear();
    doubted.clear();
    rereads.keepAtMost(0);
    charge(0, 0);
  }
}
