package tidemark.check.run;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import tidemark.check.run.Workload.Spot;

/** What the clients of all sites tell each other, outside the cluster. */
final class Grapevine {
  /** No write is tried again for this long, so one that has not committed by then is let be. */
  private static final long DOUBT_LIMIT_US = 60_000_000;

  /** A confirmed write, for a reader elsewhere to look for. */
  record News(long commitTs, Spot spot) {}

  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, Long> sentUsByOpenId = new ConcurrentHashMap<>();
  private volatile News latest = new News(0, new Spot(0, 0, 0));

  /** Gives a write its id. */
  long open(long nowUs) {
    long id = lastId.incrementAndGet();
    sentUsByOpenId.put(id, nowUs);
    return id;
  }

  void settle(long id) {
    sentUsByOpenId.remove(id);
  }

  /** The writes that are in flight or in doubt. */
  List<Long> openIds(long nowUs) {
    sentUsByOpenId.values().removeIf(sentUs -> nowUs - sentUs > DOUBT_LIMIT_US);
    return sentUsByOpenId.keySet().stream().sorted().toList();
  }

  void tell(News news) {
    latest = news;
  }

  News latest() {
    return latest;
  }
}
