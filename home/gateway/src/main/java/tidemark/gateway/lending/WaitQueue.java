package tidemark.gateway.lending;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.net.FairRate;
import tidemark.net.Peer;
import tidemark.passthrough.wire.Note.Need;

/**
 * Decides who gets to use PostgreSQL, and who is shed. This is the order of priority:
 *
 * <ol>
 *   <li>Writes, which may have nearly all of the pool.
 *   <li>The mirror's stream, since without it every read comes here.
 *   <li>Reads that only PostgreSQL can answer. They keep to the {@link ReadLimit} while the mirror
 *       lags.
 *   <li>Reads that a site would answer if all were well. They always keep to it.
 * </ol>
 *
 * <p>Within each, the sites and topics take turns. Once reads are shed, {@link FairRate} has the
 * sites refuse the excess themselves.
 */
public final class WaitQueue<T extends WaitQueue.Waiter> {
  /** For a read, and for a write while no connection comes any nearer to being free. */
  static final long MAX_WAIT_NANOS = Promises.ANSWER_NANOS - 2 * Scheduler.SECONDS;

  /** For a write, while the queue moves. */
  static final long MAX_TURN_NANOS = 60 * Scheduler.SECONDS;

  /** The site gives notice before this, in time for its answer. */
  private static final long MAX_OUTAGE_NANOS = Promises.LAST_WAIT_NANOS;

  /** Whoever has waited this long counts as a write, so that writes cannot starve the rest. */
  private static final long OVERDUE_NANOS = Scheduler.SECONDS;

  /** A flood's reads wait no longer. */
  private static final long SHORT_WAIT_NANOS = 100 * Scheduler.MILLIS;

  /** A queue that goes sooner is a burst, and no flood. */
  private static final long STANDING_NANOS = 400 * Scheduler.MILLIS;

  /** So few clients are slowed by their own waiting, and may wait their full time. */
  static final int FEW = 32;

  /** The topic of those that run only if they meet no lock. They were to be refused otherwise. */
  public static final int HURRIED = Integer.MIN_VALUE;

  private static final long HURRIED_WAIT_NANOS = 300 * Scheduler.MILLIS;

  /**
   * A lock can fill the pool before it is noticed, so one topic leaves a ninth of it to others. So
   * do all lasting loans together, to single statements.
   */
  private static final int TAKEN_FOR_EACH_LEFT = 8;

  /** So many overdue reads may exceed the limit, because those within it may be asleep. */
  private static final int OVERDUE_BEYOND_LIMIT = 3;

  /** Writes leave one connection in so many to reads, since they may all wait for a lock. */
  private static final int RESERVED_PART = 16;

  private static final int NEAR_THE_FRONT = 256;
  private static final int MAX_SEARCHED = 2_048;

  /** What is to be expected of the connections for which a line waits. */
  public enum Outlook {
    /** Their statements are ending, or their locks changing hands. */
    MOVING,
    STUCK,
    /** None can be made, as during a restart or a switchover. */
    NO_PRIMARY
  }

  /** Its line stays the same while it waits. */
  interface Waiter {
    String site();

    Need need();

    /** See {@link FirstMessages#topic}. */
    int topic();

    /** Whether it has to wait whatever room the pool has, as have those behind it in its line. */
    boolean isHeldBack();

    /** Whether it will keep its connection while its site has the word. */
    default boolean isLasting() {
      return false;
    }

    default Outlook outlook() {
      return Outlook.STUCK;
    }
  }

  /** A kind of work from one site. */
  record Line(Need need, String site, int topic, boolean isLasting) {
    static Line of(Waiter waiter) {
      return new Line(
          waiter.need(),
          waiter.site(),
          waiter.topic(),
          waiter.need() == Need.WRITE && waiter.isLasting());
    }

    Line kept() {
      return new Line(Need.WRITE, site, topic, true);
    }
  }

  private static final class Kind {
    final FairRate rate = new FairRate(0, Integer.MAX_VALUE);
    int running;
  }

  /** Whether all must wait a moment, for older writes that they could overtake to be stopped. */
  BooleanSupplier isHeldUp = () -> false;

  private final Scheduler scheduler;
  private final ReadLimit limit;
  private final IntSupplier poolSize;
  private final IntSupplier held;
  private final IntUnaryOperator beyondSize;

  /** Each waiter, with when it came. A line that is served goes to the back. */
  private final SequencedMap<Line, SequencedMap<T, Long>> lines = new LinkedHashMap<>();

  private final Map<Need, Kind> kinds = new EnumMap<>(Need.class);
  private final Map<String, Integer> readsBySite = new HashMap<>();
  private final Map<Integer, Integer> writesByTopic = new HashMap<>();
  private int size;
  private int lasting;

  /**
   * @param held the lent connections that are pinned, or wait for locks
   * @param beyondSize how many of those do not count against the pool's size
   */
  WaitQueue(
      Scheduler scheduler,
      ReadLimit limit,
      IntSupplier poolSize,
      IntSupplier held,
      IntUnaryOperator beyondSize) {
    this.held = held;
    this.beyondSize = beyondSize;
    this.scheduler = scheduler;
    this.limit = limit;
    this.poolSize = poolSize;
    for (Need need : Need.values()) {
      kinds.put(need, new Kind());
    }
  }

  int size() {
    return size;
  }

  public void add(T waiter, long sinceNanos) {
    lines.computeIfAbsent(Line.of(waiter), _ -> new LinkedHashMap<>()).put(waiter, sinceNanos);
    size++;
  }

  /** At the front of its line. */
  void putBack(T waiter, long sinceNanos) {
    lines.computeIfAbsent(Line.of(waiter), _ -> new LinkedHashMap<>()).putFirst(waiter, sinceNanos);
    size++;
  }

  public void remove(T waiter) {
    Line line = Line.of(waiter);
    SequencedMap<T, Long> waiting = lines.get(line);
    if (waiting != null && waiting.remove(waiter) != null) {
      size--;
      lines.remove(line);
      if (!waiting.isEmpty()) {
        lines.put(line, waiting);
      }
    }
  }

  /** One of a line has a connection, or is getting one. */
  void onStart(Line line) {
    count(line, 1);
    if (line.need != Need.WRITE && isLimited(line.need)) {
      limit.onStart();
    }
  }

  void onEnd(Line line) {
    count(line, -1);
  }

  void onServed(Need need) {
    kind(need).rate.onServed();
  }

  private void count(Line line, int change) {
    kind(line.need).running += change;
    lasting += line.isLasting ? change : 0;
    if (line.need != Need.WRITE) {
      readsBySite.merge(line.site, change, Integer::sum);
    } else if (writesByTopic.merge(line.topic, change, Integer::sum) == 0) {
      writesByTopic.remove(line.topic);
    }
  }

  /** Whose turn it is, if anyone may start. */
  @Nullable T next() {
    if (isHeldUp.getAsBoolean()) {
      return null;
    }
    T best = null;
    int bestRank = Integer.MAX_VALUE;
    for (var line : lines.entrySet()) {
      var first = line.getValue().firstEntry();
      boolean isOverdue = scheduler.nowNanos() - first.getValue() > OVERDUE_NANOS;
      int rank = rankOf(line.getKey(), isOverdue);
      if (rank < bestRank && mayStart(line.getKey(), isOverdue) && !first.getKey().isHeldBack()) {
        best = first.getKey();
        bestRank = rank;
      }
      if (bestRank == 0) {
        break;
      }
    }
    return best;
  }

  /**
   * The lowest goes first. A lasting loan takes a hundred times as long as a single statement's, so
   * equal turns would give such loans nearly all of the pool. They get those only up to half of it.
   */
  private int rankOf(Line line, boolean isOverdue) {
    return switch (isOverdue ? Need.WRITE : line.need) {
      case WRITE ->
          line.isLasting && 2 * (lasting - held.getAsInt()) >= poolSize.getAsInt() ? 1 : 0;
      case READ -> 2;
      case FALLBACK -> 3;
    };
  }

  /** Anyone who may start and passes a test, whoever's turn it is. The test is told since when. */
  @Nullable T any(BiPredicate<T, Long> test) {
    return lines.entrySet().stream()
        .filter(line -> mayStart(line.getKey(), false) && !isHeldBack(line.getValue()))
        .flatMap(line -> line.getValue().entrySet().stream())
        .limit(MAX_SEARCHED)
        .filter(waiter -> test.test(waiter.getKey(), waiter.getValue()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  private boolean isHeldBack(SequencedMap<T, Long> line) {
    return line.firstEntry().getKey().isHeldBack();
  }

  public boolean hasAny(Need need) {
    return lines.keySet().stream().anyMatch(line -> line.need == need);
  }

  /** Serves the oldest of those near the front who pass a test, without a loan of their own. */
  public List<T> take(Need need, int most, Predicate<T> test) {
    List<T> taken =
        lines.entrySet().stream()
            .filter(line -> line.getKey().need == need && !isHeldBack(line.getValue()))
            .flatMap(line -> line.getValue().entrySet().stream().limit(NEAR_THE_FRONT))
            .limit(MAX_SEARCHED)
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .filter(test)
            .limit(most)
            .toList();
    for (T waiter : taken) {
      remove(waiter);
      onServed(need);
    }
    return taken;
  }

  boolean hasWaitedLong(T waiter) {
    return scheduler.nowNanos() - sinceNanos(waiter) > SHORT_WAIT_NANOS;
  }

  /** When it should seem to have joined the hurried, so as to lose none of its time. */
  public long patientSinceNanos(T waiter) {
    return Math.max(scheduler.nowNanos(), sinceNanos(waiter) + MAX_WAIT_NANOS - HURRIED_WAIT_NANOS);
  }

  /** Now, for one who is not waiting. */
  public long sinceNanos(T waiter) {
    SequencedMap<T, Long> line = lines.get(Line.of(waiter));
    return line == null ? scheduler.nowNanos() : line.getOrDefault(waiter, scheduler.nowNanos());
  }

  /** Whether it has to wait for fewer connections to be held as writes are, as pinned ones are. */
  boolean isCrowdedOut(T waiter) {
    return isCrowdedOut(Line.of(waiter));
  }

  /** How many more than it needs a write may take to start, beside so many that are tied up. */
  static int reserveBeside(int tied) {
    return tied / TAKEN_FOR_EACH_LEFT;
  }

  /** Whether so many that are tied up leave no write any room. */
  static boolean fills(int tied, int size) {
    return tied >= size - size / RESERVED_PART;
  }

  private boolean isCrowdedOut(Line line) {
    int size = poolSize.getAsInt();
    int left = size + beyondSize.applyAsInt(held.getAsInt()) - kind(Need.WRITE).running;
    int ofTopic = writesByTopic.getOrDefault(line.topic, 0);
    if (line.need == Need.WRITE) {
      int forWrites = left - size / RESERVED_PART;
      return forWrites <= 0
          || ofTopic >= TAKEN_FOR_EACH_LEFT * left
          || (line.isLasting && lasting - held.getAsInt() >= TAKEN_FOR_EACH_LEFT * forWrites);
    }
    // A read that waits for a lock comes to count as a write, and the next would take its place.
    return ofTopic > 0 && ofTopic + reads() >= TAKEN_FOR_EACH_LEFT * (left - reads());
  }

  /** Reads leave connections for writes, and one site's reads leave some for the others'. */
  private boolean mayStart(Line line, boolean isOverdue) {
    if (isCrowdedOut(line)) {
      return false;
    }
    if (line.need == Need.WRITE) {
      return true;
    }
    int fallbacks = kind(Need.FALLBACK).running;
    int reads = reads();
    int ofSite = readsBySite.getOrDefault(line.site, 0);
    return reads < eighths(6)
        && ofSite < eighths(5)
        && (line.need == Need.READ || fallbacks < eighths(4))
        && (!isLimited(line.need)
            // Another site's long results may fill the limit, and only be waiting for its link.
            || (line.need == Need.READ && ofSite == 0)
            || limit.allows(
                (line.need == Need.READ ? reads : fallbacks)
                    - (isOverdue ? OVERDUE_BEYOND_LIMIT : 0)));
  }

  private int reads() {
    return kind(Need.FALLBACK).running + kind(Need.READ).running;
  }

  private int eighths(int count) {
    return Math.max(1, poolSize.getAsInt() * count / 8);
  }

  public boolean isLimited(Need need) {
    return need == Need.FALLBACK || limit.isMirrorLagging();
  }

  /** Everyone who waits, the sites' lines one after another. */
  List<T> all() {
    return lines.values().stream().flatMap(line -> line.keySet().stream()).toList();
  }

  /** Some of those who have waited longest, whatever their lines. */
  List<T> oldest(int most) {
    return lines.values().stream()
        .flatMap(line -> line.entrySet().stream().limit(most))
        .sorted(Map.Entry.comparingByValue())
        .limit(most)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Those who have waited too long, and are to be shed. Call it many times a second. */
  List<T> review() {
    long nowNanos = scheduler.nowNanos();
    List<T> shed = new ArrayList<>();
    kinds.forEach((need, kind) -> review(need, kind, nowNanos, shed));
    return shed;
  }

  private void review(Need need, Kind kind, long nowNanos, List<T> shed) {
    List<Map.Entry<T, Long>> oldestFirst = new ArrayList<>();
    lines.forEach(
        (line, waiting) -> {
          if (line.need == need
              && (need == Need.WRITE
                  || line.topic == HURRIED
                  || isHeldBack(waiting)
                  || outlookOf(waiting) == Outlook.NO_PRIMARY)) {
            // Only reads are rationed, and only for want of room.
            long allowedNanos = patienceOf(line, outlookOf(waiting));
            waiting.entrySet().stream()
                .filter(waiter -> nowNanos - waiter.getValue() > allowedNanos)
                .forEach(waiter -> shed.add(waiter.getKey()));
          } else if (line.need == need) {
            oldestFirst.addAll(waiting.entrySet());
          }
        });
    oldestFirst.sort(Map.Entry.comparingByValue());
    long longestNanos = oldestFirst.isEmpty() ? 0 : nowNanos - oldestFirst.getFirst().getValue();
    kind.rate.step(longestNanos, nowNanos);
    boolean isFlood =
        kind.rate.isRationed(nowNanos)
            || (kind.rate.standingNanos() > STANDING_NANOS
                && isLimited(need)
                && !limit.isSettling());
    int left = oldestFirst.size();
    for (Map.Entry<T, Long> waiter : oldestFirst) {
      long allowedNanos = isFlood && left-- > FEW ? SHORT_WAIT_NANOS : MAX_WAIT_NANOS;
      if (nowNanos - waiter.getValue() <= allowedNanos) {
        break;
      }
      shed.add(waiter.getKey());
      kind.rate.ration(nowNanos);
    }
  }

  private Outlook outlookOf(SequencedMap<T, Long> line) {
    return line.firstEntry().getKey().outlook();
  }

  private static long patienceOf(Line line, Outlook outlook) {
    if (line.topic == HURRIED) {
      return HURRIED_WAIT_NANOS;
    }
    return switch (outlook) {
      case MOVING -> line.need == Need.WRITE ? MAX_TURN_NANOS : MAX_WAIT_NANOS;
      case STUCK -> MAX_WAIT_NANOS;
      case NO_PRIMARY -> MAX_OUTAGE_NANOS;
    };
  }

  /** Gives a grant for each wish. */
  public List<Long> grant(Peer node, List<Long> wishes) {
    List<Long> grants = new ArrayList<>();
    for (int i = 0; i < Math.min(wishes.size(), Need.RATIONED.size()); i++) {
      Kind kind = kind(Need.RATIONED.get(i));
      kind.rate.wish(node, wishes.get(i), scheduler.nowNanos());
      grants.add(kind.rate.grant(node));
    }
    return grants;
  }

  private Kind kind(Need need) {
    return Objects.requireNonNull(kinds.get(need));
  }
}
