package tidemark.builtin.database.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the lead on from a replica whose disk has stalled. Raft never would, since its heartbeats
 * need no disk. It runs on a thread that needs no disk.
 */
final class Abdication implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Abdication.class);
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** Counted in looks, so that a pause of this process is not held against it. */
  private static final int PATIENCE_LOOKS = 16;

  /** Gives the Raft server's part, unless that has stopped. */
  interface Group {
    RaftServer.Division get() throws IOException;
  }

  private final Group group;
  private final LongSupplier closedTs;
  private final Runnable handOver;

  Abdication(Group group, LongSupplier closedTs, Runnable handOver) {
    this.group = group;
    this.closedTs = closedTs;

    this.handOver = handOver;
  }

  @Override
  public void run() {
    try {
      long lastTs = 0;
      int looks = 0;
      while (true) {
        Thread.sleep(PERIOD);
        long ts = closedTs.getAsLong();
        boolean isStalled = ts == lastTs && isOutrun();
        lastTs = ts;
        looks = isStalled ? looks + 1 : 0;
        if (isStalled && looks % PATIENCE_LOOKS == 0) {
          LOG.warn("Passing the lead on, since this replica's disk has stalled");
          handOver.run();
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private boolean isOutrun() {
    try {
      RaftServer.Division own = group.get();
      return own.getInfo().isLeader() && isOutrun(own);
    } catch (IOException closed) {
      return false;
    }
  }

  /** Whether all the others have stored more than this one, or applied more. */
  private static boolean isOutrun(RaftServer.Division own) {
    long[] stored = own.getInfo().getFollowerMatchIndices();
    long applied =
        own.getCommitInfos().stream()
            .filter(info -> !info.getServer().getId().equals(own.getId().toByteString()))
            .mapToLong(CommitInfoProto::getCommitIndex)
            .min()
            .orElse(-1);
    return stored != null
        && (Arrays.stream(stored).min().orElse(-1) > own.getRaftLog().getFlushIndex()
            || applied > own.getInfo().getLastAppliedIndex());
  }
}
