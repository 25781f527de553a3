package tidemark.session.base;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.sql.Shape;
import tidemark.sql.syntax.Redaction;

/**
 * Chooses which of a node's answers get an {@code Audit}, counts the outcomes, and keeps the
 * queries that have failed one. Thread-safe.
 */
public final class Audits {
  private static final Logger LOG = LoggerFactory.getLogger(Audits.class);
  private static final int MAX_RUNNING = 4;
  private static final int MAX_FAILED = 1_000;

  public enum Outcome {
    SAME,
    /** They differ, but only as far as the query leaves the order of its rows open. */
    UNORDERED,
    /** A write came between them, or one of them did not come. */
    UNDECIDED,
    DIFFERENT
  }

  private final double share;
  private final Semaphore running = new Semaphore(MAX_RUNNING);
  private final Set<String> failed = ConcurrentHashMap.newKeySet();
  private final Map<Outcome, LongAdder> counts = new EnumMap<>(Outcome.class);
  private volatile boolean hasFailed;

  /** The share is of the answers that the node gives itself, from 0 to 1. */
  public Audits(double share, Metrics metrics) {
    this.share = share;
    for (Outcome outcome : Outcome.values()) {
      counts.put(
          outcome,
          metrics.counter(
              "tidemark_audits_total",
              "Answers of the site that were compared with PostgreSQL's",
              "outcome",
              outcome.name().toLowerCase(Locale.ROOT)));
    }
  }

  public boolean isOn() {
    return share > 0;
  }

  public boolean draws(RandomGenerator random) {
    return isOn() && random.nextDouble() < share;
  }

  /** False if enough are running. Otherwise {@link #end} must follow. */
  public boolean begin() {
    return running.tryAcquire();
  }

  public void end(Shape shape, Outcome outcome) {
    if (outcome == Outcome.DIFFERENT && failed.size() < MAX_FAILED && failed.add(shape.sql())) {
      hasFailed = true;
      LOG.error(
          "This node and PostgreSQL gave different answers, so the query is passed through until"
              + " the node restarts. Please report it: {}",
          Redaction.shapeOf(shape.sql()).replaceAll("\\p{Cntrl}", " "));
    }
    Objects.requireNonNull(counts.get(outcome)).increment();
    running.release();
  }

  /** Once too many queries have failed, none is trusted. */
  public boolean trusts(Shape shape) {
    return !hasFailed || (failed.size() < MAX_FAILED && !failed.contains(shape.sql()));
  }
}
