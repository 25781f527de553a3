package tidemark.net;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import tidemark.core.Allowance;
import tidemark.core.Scheduler;

/**
 * Turns what something at home gets through into the {@link Ration}s of those who send it reads.
 * While a queue stands, the rate that it serves is its capacity, and they share a little less than
 * that. Once the queue has gone the allowance grows, and it lapses when there has been enough for
 * all for a while. It is divided among the sites, and each one's part among its nodes.
 */
public final class FairRate {
  /** A wait of this long shows a queue. */
  private static final long QUEUE_NANOS = 50 * Scheduler.MILLIS;

  private static final long LAPSE_NANOS = 2 * Scheduler.SECONDS;
  private static final double AVERAGING_SECONDS = 0.2;
  private static final double DRAINING_SHARE = 0.95;
  private static final double LEAST_SHARE = 0.5;

  /** Slow enough that a far site hears of a queue before it has gone far over. */
  private static final double GROWTH_A_SECOND = 1.7;

  /** So few are slowed enough by their wait in the queue. */
  private static final double LEAST_A_SECOND = 100;

  private static final long WISH_KEPT_NANOS = 500 * Scheduler.MILLIS;

  /** Grants add up to a little less than a site's limit, so that their jitter is not refused. */
  private static final double GRANTED_PART = 0.95;

  /** A burst that leaves this much of a second's worth passes without rationing. */
  private static final double UNTROUBLED_PART = 0.75;

  private record Wish(long perSecond, long heardNanos) {}

  private static final class Site {
    final Map<String, Wish> wishes = new HashMap<>();
    final Allowance allowance = new Allowance();
    long grant = Ration.UNLIMITED;

    LongStream wanted() {
      return wishes.values().stream().mapToLong(Wish::perSecond);
    }
  }

  private final long leastPerSite;
  private long mostPerSite;
  private final Map<String, Site> sites = new HashMap<>();
  private int served;
  private double servedPerSecond;
  private double allowedPerSecond;
  private long level = Ration.UNLIMITED;
  private long steppedNanos;
  private long shortNanos;
  private long rationedUntilNanos = Long.MIN_VALUE;

  /** The bounds are on {@link #perSite}. */
  public FairRate(long leastPerSite, long mostPerSite) {
    this.leastPerSite = leastPerSite;
    this.mostPerSite = mostPerSite;
  }

  public void setMostPerSite(long most) {
    mostPerSite = most;
  }

  /** Notes how many reads a second a node would like to send. */
  public void wish(Peer node, long perSecond, long nowNanos) {
    site(node).wishes.put(node.name(), new Wish(perSecond, nowNanos));
  }

  /** How many it may, or {@link Ration#UNLIMITED}. */
  public long grant(Peer node) {
    return site(node).grant;
  }

  /** For one who also refuses what a site sends beyond its limit. */
  public boolean admit(Peer node, long nowNanos) {
    return site(node).allowance.tryTake((double) perSite(), nowNanos);
  }

  private Site site(Peer node) {
    return sites.computeIfAbsent(node.site(), _ -> new Site());
  }

  public void onServed() {
    served++;
  }

  /** There are no rations until this is called. */
  public void ration(long nowNanos) {
    rationedUntilNanos = nowNanos + LAPSE_NANOS;
  }

  public boolean isRationed(long nowNanos) {
    return nowNanos < rationedUntilNanos;
  }

  /** For how long there had been a queue at the last step. */
  public long standingNanos() {
    return steppedNanos - shortNanos;
  }

  /** The most that any site may send a second. */
  public long perSite() {
    return level == Ration.UNLIMITED
        ? mostPerSite
        : Math.min(mostPerSite, Math.max(leastPerSite, level));
  }

  public boolean isDue(long nowNanos) {
    return nowNanos - steppedNanos >= QUEUE_NANOS;
  }

  /**
   * Call it many times a second while reads come.
   *
   * @param waitNanos how long reads are having to wait
   */
  public void step(long waitNanos, long nowNanos) {
    double seconds = Math.clamp((double) (nowNanos - steppedNanos) / Scheduler.SECONDS, 0.001, 1);
    boolean hasQueue = waitNanos > QUEUE_NANOS;
    shortNanos = hasQueue && seconds < 1 ? shortNanos : nowNanos;
    steppedNanos = nowNanos;
    servedPerSecond +=
        (served / seconds - servedPerSecond) * Math.min(1, seconds / AVERAGING_SECONDS);
    served = 0;
    double share = Math.max(LEAST_SHARE, DRAINING_SHARE - (double) waitNanos / Scheduler.SECONDS);
    allowedPerSecond =
        Math.max(
            LEAST_A_SECOND,
            hasQueue
                ? share * servedPerSecond
                : Math.clamp(
                    allowedPerSecond * Math.pow(GROWTH_A_SECOND, seconds),
                    servedPerSecond,
                    2 * servedPerSecond));
    divide(nowNanos);
  }

  private void divide(long nowNanos) {
    for (Site site : sites.values()) {
      site.wishes.values().removeIf(wish -> nowNanos - wish.heardNanos > WISH_KEPT_NANOS);
    }
    long[] wanted = sites.values().stream().mapToLong(site -> site.wanted().sum()).toArray();
    level =
        isRationed(nowNanos) ? Ration.fairLevel(wanted, (long) allowedPerSecond) : Ration.UNLIMITED;
    if (level != Ration.UNLIMITED) {
      ration(nowNanos);
    }
    for (Site site : sites.values()) {
      if (level != Ration.UNLIMITED
          || site.grant != Ration.UNLIMITED
          || site.allowance.left() < UNTROUBLED_PART * perSite()) {
        site.grant = Ration.fairLevel(site.wanted().toArray(), (long) (GRANTED_PART * perSite()));
      }
    }
  }
}
