package tidemark.home;

/**
 * How much home does for its caches.
 *
 * @param readsPerSitePerSecond forwarded reads; the excess is refused
 * @param fetchBytesPerSitePerSecond rows copied for a site to hold, before compression
 * @param cacheBytes memory for the results that home shares between sites
 */
public record HomeLimits(
    int readsPerSitePerSecond, long fetchBytesPerSitePerSecond, long cacheBytes) {
  public static final HomeLimits DEFAULT = new HomeLimits(30_000, 128L << 20, 64L << 20);

  /** A site may fetch ranges besides, at a quarter of the rate of its reads. */
  double fetchRangesPerSitePerSecond() {
    return readsPerSitePerSecond / 4.0;
  }
}
