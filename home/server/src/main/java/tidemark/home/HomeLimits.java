package tidemark.home;

/**
 * How much home does for its caches.
 *
 * @param readsPerSitePerSecond the most forwarded reads; home allows fewer while it is too busy
 * @param fetchBytesPerSitePerSecond rows copied for a site to hold, before compression
 * @param cacheBytes memory for the results that home shares between sites; packed rows get twice as
 *     much
 * @param wholeResultBytes a larger result is sent in pages, and is neither shared nor kept
 */
public record HomeLimits(
    int readsPerSitePerSecond,
    long fetchBytesPerSitePerSecond,
    long cacheBytes,
    int wholeResultBytes) {
  private static final double MAX_FETCH_RANGES_PER_SECOND = 7_500;

  public static final HomeLimits DEFAULT = new HomeLimits(200_000, 512L << 20, 64L << 20);

  public HomeLimits(int readsPerSitePerSecond, long fetchBytesPerSitePerSecond, long cacheBytes) {
    this(readsPerSitePerSecond, fetchBytesPerSitePerSecond, cacheBytes, 1 << 20);
  }

  /** A site may fetch ranges besides, at a quarter of the rate of its reads, up to a point. */
  double fetchRangesPerSitePerSecond() {
    return Math.min(readsPerSitePerSecond / 4.0, MAX_FETCH_RANGES_PER_SECOND);
  }
}
