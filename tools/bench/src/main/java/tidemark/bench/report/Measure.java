package tidemark.bench.report;

/** One figure of one node in one second. */
public record Measure(String node, String site, boolean database, Name name, double value) {
  /** The site under which a load generator's own process is measured. */
  public static final String GENERATORS = "(bench)";

  public Measure {
    // A large run has millions of these, and few names.
    node = node.intern();
    site = site.intern();
  }

  public enum Name {
    CPU_SECONDS,
    DATABASE_READS,
    FORWARDED_READS,
    RESIDENT_BYTES,
    WATERMARK_LAG_SECONDS;

    public boolean isCounter() {
      return this == CPU_SECONDS || this == DATABASE_READS || this == FORWARDED_READS;
    }
  }
}
