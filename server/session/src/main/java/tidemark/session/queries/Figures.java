package tidemark.session.queries;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.sql.syntax.Redaction;

/**
 * What is known of one shape. Only its counts of calls and refusals are for all time. In everything
 * else a call weighs less as it ages, so that a change shows at once.
 */
public final class Figures {
  private static final Comparator<Figures> BUSIEST_FIRST =
      Comparator.comparing((Figures one) -> one.kind == Kind.LOGIN)
          .thenComparingDouble(one -> -one.callsPerSecond)
          .thenComparing(Figures::query);

  private static final Comparator<Figures> LONGEST_WAITED_FIRST =
      Comparator.comparingDouble((Figures one) -> -one.waits.millis())
          .thenComparing(Figures::query);

  /** The ages at which a call has lost all but 1/e of its weight. */
  private static final double RATE_SECONDS = 3;

  private static final double RECENT_SECONDS = 30;

  /** Ageing stops here, so that an idle shape keeps its shares and latencies. */
  private static final double LEAST_WEIGHT = 1e-6;

  private static final double SHARE_WORTH_EXPLAINING = 0.01;

  /** Further roles do not see the shape. */
  private static final int MAX_SENDERS = 16;

  private final Set<String> senders = new HashSet<>(2);
  private final String query;
  private final Kind kind;
  private final long[] calls = new long[Place.ALL.length];
  private final double[] recentCalls = new double[Place.ALL.length];
  private final double[] latencies = new double[Buckets.COUNT];
  private final Waits waits = new Waits();
  private long refusedSaves;
  private double callsPerSecond;
  private String whyNotLocal = "";
  private long agedNanos;

  Figures(String query, Kind kind, long nowNanos) {
    this.query = query;
    this.kind = kind;
    agedNanos = nowNanos;
  }

  /** Adds up each shape's figures, and gives the {@link #foremost}. */
  public static List<Figures> merge(Collection<Figures> all, int limit) {
    Map<String, Figures> merged = new HashMap<>();
    all.forEach(
        one ->
            merged.computeIfAbsent(one.query, _ -> new Figures(one.query, one.kind, 0)).add(one));
    return foremost(merged.values(), limit);
  }

  /**
   * So many of the busiest, and a tenth as many of the longest waited for. The busiest is first.
   */
  static List<Figures> foremost(Collection<Figures> shapes, int limit) {
    return Stream.concat(
            shapes.stream().sorted(BUSIEST_FIRST).limit(limit),
            longestWaited(shapes, limit / 10).stream())
        .distinct()
        .sorted(BUSIEST_FIRST)
        .toList();
  }

  /** Those for which clients have lately waited longest in all, in that order. */
  public static List<Figures> longestWaited(Collection<Figures> shapes, int limit) {
    return shapes.stream().sorted(LONGEST_WAITED_FIRST).limit(limit).toList();
  }

  /** Its text, without values. */
  public String query() {
    return query;
  }

  public boolean wasSentBy(String role) {
    return kind == Kind.LOGIN || senders.contains(role);
  }

  static void addSender(String role, Set<String> senders) {
    if (senders.size() < MAX_SENDERS) {
      senders.add(role);
    }
  }

  public Kind kind() {
    return kind;
  }

  public long calls() {
    return Arrays.stream(calls).sum();
  }

  long calls(Place place) {
    return calls[place.index()];
  }

  /** How many of its calls got 40001 for a stale read. */
  long refusedSaves() {
    return refusedSaves;
  }

  public double callsPerSecond() {
    return callsPerSecond;
  }

  public Waits waits() {
    return waits;
  }

  /** 0 for a shape that has only been prepared, or never been answered. */
  public double localShare() {
    return recent() == 0 ? 0 : 1 - recentlyFar() / recent();
  }

  /** The part of its recent calls that were answered there. */
  public double share(Place place) {
    return recent() == 0 ? 0 : recentCalls[place.index()] / recent();
  }

  private double recent() {
    return Weights.sum(recentCalls);
  }

  private double recentlyFar() {
    double sum = 0;
    for (Place place : Place.ALL) {
      sum += place.isLocal() ? 0 : recentCalls[place.index()];
    }
    return sum;
  }

  public double quantileMillis(double quantile) {
    return Buckets.quantileMillis(latencies, quantile);
  }

  /** Why its latest call that left the site did so; empty if hardly any has lately. */
  public String whyNotLocal() {
    return 1 - localShare() >= SHARE_WORTH_EXPLAINING ? whyNotLocal : "";
  }

  void ageTo(long nowNanos) {
    double seconds = (nowNanos - agedNanos) / (double) Scheduler.SECONDS;
    agedNanos = nowNanos;
    callsPerSecond *= Math.exp(-seconds / RATE_SECONDS);
    double kept =
        Math.min(1, Math.max(Math.exp(-seconds / RECENT_SECONDS), LEAST_WEIGHT / recent()));
    Weights.fade(recentCalls, kept);
    Weights.fade(latencies, kept);
    waits.age(seconds);
  }

  void add(Tally tally) {
    for (Place place : Place.ALL) {
      int[] counts = tally.counts[place.index()];
      for (int bucket = 0; bucket < counts.length; bucket++) {
        calls[place.index()] += counts[bucket];
        latencies[bucket] += counts[bucket];
        recentCalls[place.index()] += counts[bucket];
      }
    }
    waits.add(tally);
    refusedSaves += tally.refusedSaves;
    tally.senders.forEach(role -> addSender(role, senders));
    callsPerSecond += tally.calls / RATE_SECONDS;
    whyNotLocal = tally.whyNotLocal.isEmpty() ? whyNotLocal : tally.whyNotLocal;
  }

  Figures add(Figures other) {
    if (other.recentlyFar() > recentlyFar()) {
      whyNotLocal = other.whyNotLocal;
    }
    Arrays.setAll(calls, place -> calls[place] + other.calls[place]);
    Weights.add(latencies, other.latencies);
    callsPerSecond += other.callsPerSecond;
    Weights.add(recentCalls, other.recentCalls);
    waits.add(other.waits);
    refusedSaves += other.refusedSaves;
    other.senders.forEach(role -> addSender(role, senders));
    return this;
  }

  /** A copy with a text of at most so many characters, which no other shape has. */
  public Figures shortened(int maxChars) {
    return new Figures(Redaction.shorten(query, maxChars), kind, agedNanos).add(this);
  }

  Figures copy() {
    return new Figures(query, kind, agedNanos).add(this);
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  public void writeTo(ByteWriter out) {
    out.string(query).int8(kind.ordinal()).string(whyNotLocal);
    Arrays.stream(calls).forEach(out::varLong);
    out.varLong(refusedSaves).int64(Double.doubleToLongBits(callsPerSecond));
    Weights.write(recentCalls, out);
    Weights.write(latencies, out);
    waits.writeTo(out);
    out.list(List.copyOf(senders), (role, to) -> to.string(role));
  }

  public static Figures readFrom(ByteReader in) {
    Figures figures = new Figures(in.string(), in.oneOf(Kind.values()), 0);
    figures.whyNotLocal = in.string();
    Arrays.setAll(figures.calls, _ -> in.varLong());
    figures.refusedSaves = in.varLong();
    figures.callsPerSecond = Double.longBitsToDouble(in.int64());
    Weights.read(in, figures.recentCalls);
    Weights.read(in, figures.latencies);
    figures.waits.add(Waits.readFrom(in));
    figures.senders.addAll(in.list(ByteReader::string));
    return figures;
  }
}
