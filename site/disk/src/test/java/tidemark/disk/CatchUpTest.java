package tidemark.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.log.Frame;

class CatchUpTest {
  private static final class Still implements Scheduler {
    @Override
    public long nowNanos() {
      return 0;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  @Test
  void aFrameThatSpansManyStretchesIsNotAwaitedAgainForEach() {
    TreeMap<Long, Reply<Frame>> asked = new TreeMap<>();
    PastLog log = (afterTs, _, reply) -> asked.put(afterTs, reply);
    CatchUp catchUp = new CatchUp(new Still(), log, 0);
    catchUp.askUpTo(5_000_000);
    Frame large = Frame.of(0, 4_000_000, List.of());
    Frame last = Frame.of(4_000_000, 5_000_000, List.of());
    asked.firstEntry().getValue().succeed(large);
    asked.lastEntry().getValue().succeed(last);
    assertEquals(List.of(large, last), catchUp.take());
  }
}
