package tidemark.store.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the lead on from a replica that gets nothing done while others could. Raft never would,
 * since its heartbeats need neither a disk nor PostgreSQL. It runs on a thread that needs no disk.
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
  private final Supplier<List<String>> betterConnected;
  private final Consumer<List<String>> handOver;

  /**
   * @param betterConnected those that reach the upstream if this replica does not; it may block
   * @param handOver passes the lead to one of these
   */
  Abdication(
      Group group,
      LongSupplier closedTs,
      Supplier<List<String>> betterConnected,
      Consumer<List<String>> handOver) {
    this.group = group;
    this.closedTs = closedTs;
    this.betterConnected = betterConnected;
    this.handOver = handOver;
  }

  private record Remedy(String why, List<String> successors) {}

  @Override
  public void run() {
    try {
      long lastTs = 0;
      int looks = 0;
      while (true) {
        Thread.sleep(PERIOD);
        long ts = closedTs.getAsLong();
        Remedy remedy = ts == lastTs ? remedy() : null;
        lastTs = ts;
        looks = remedy == null ? 0 : looks + 1;
        if (remedy != null && looks % PATIENCE_LOOKS == 0) {
          LOG.warn("Passing the lead on, since {}", remedy.why);
          handOver.accept(remedy.successors);
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private @Nullable Remedy remedy() {
    try {
      RaftServer.Division own = group.get();
      if (!own.getInfo().isLeader()) {
        return null;
      }
      if (isOutrun(own)) {
        return new Remedy(
            "this replica's disk has stalled",
            own.getGroup().getPeers().stream().map(peer -> peer.getId().toString()).toList());
      }
    } catch (IOException closed) {
      return null;
    }
    List<String> better = betterConnected.get();
    return better.isEmpty()
        ? null
        : new Remedy(better + " can reach PostgreSQL, and this replica cannot", better);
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
