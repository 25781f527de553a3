package tidemark.simulator;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.testkit.World;

/** Counts what happens in a run, and tells it in order if asked to. */
public final class Diary {
  private static final Logger LOG = LoggerFactory.getLogger(Diary.class);

  private final World world;
  private final Map<String, Long> counts = new TreeMap<>();

  public Diary(World world) {
    this.world = world;
  }

  public void count(String what, long times) {
    counts.merge(what, times, Long::sum);
  }

  public void note(String what, Supplier<String> detail) {
    count(what, 1);
    if (LOG.isInfoEnabled()) {
      LOG.info("{} {}: {}", "%.4f".formatted(world.nowNanos() / 1e9), what, detail.get());
    }
  }

  public Map<String, Long> counts() {
    return counts;
  }
}
