package tidemark.postgres.accord;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.postgres.connect.PostgresUrl;

/** One home node's part in what all of them agree on. */
public final class Accord implements AutoCloseable {

  public final Offsets offsets;
  public final Budget budget;

  public final Supplier<List<Peer>> others;

  /** Tells this process from an earlier one of its node, whose connections may linger. */
  public final String process;

  private final PostgresUrl url;
  private final Board board;

  /**
   * @param others the other home nodes, for any thread
   * @param used what this node's last process had agreed on, if that is known
   * @param age how long this process has run
   */
  public Accord(PostgresUrl url, Supplier<List<Peer>> others, Claim used, Duration age) {
    this.url = url;
    this.others = others;
    process = Integer.toUnsignedString(url.machine().random().nextInt(), Character.MAX_RADIX);
    offsets =
        new Offsets(url.machine(), () -> others.get().stream().map(Peer::name).toList(), used, age);
    budget = new Budget(url.machine()::nowNanos);
    board = new Board(url, process, offsets, budget);
  }

  /** How the name begins of a connection that such a process uses several times a second. */
  public static String entryPrefixOf(String process) {
    return "tidemark home " + process + " ";
  }

  /** Call it once, on the scheduler's thread. */
  public void talkOver(Scheduler scheduler, Network network) {
    var _ = new Gossip(scheduler, network, url.machine(), process, others, offsets, budget);
  }

  @Override
  public void close() {
    board.close();
  }
}
