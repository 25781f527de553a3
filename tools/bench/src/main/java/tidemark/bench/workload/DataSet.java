package tidemark.bench.workload;

/** Names a workload's data exactly. */
public record DataSet(String workload, double scale, long seed) {
  private static final double MAX_SCALE = 10;

  public DataSet {
    if (!(scale > 0 && scale <= MAX_SCALE)) {
      throw new IllegalArgumentException("the scale must be above 0 and at most " + MAX_SCALE);
    }
  }

  public Workload create() {
    return switch (workload) {
      case "fernway" -> new Fernway(scale, seed);
      case "brokerage" -> new Brokerage(scale, seed);
      case "tracker" -> new Tracker(scale, seed);
      default -> throw new IllegalArgumentException("no workload is named " + workload);
    };
  }

  @Override
  public String toString() {
    return workload + " at scale " + scale + ", seed " + seed;
  }
}
