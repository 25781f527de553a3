package tidemark.net;

import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Reign;
import tidemark.core.Scheduler;

/**
 * A home node's side of the {@link HomeChoice}. It says which primary it has, and repeats what
 * caches have told it, for those that remember nothing. It runs on the network's thread.
 */
public final class HomeStanding {
  /** A primary that has been away for longer may have become a standby again. */
  private static final long REMEMBERED_NANOS = 30 * Scheduler.SECONDS;

  /** Shorter than a starting cache's wait, so that none vouches for its own successor. */
  private static final long USED_NANOS = 2 * Scheduler.SECONDS;

  /**
   * What it answers.
   *
   * @param reign null if it has no primary
   * @param isReached whether that is running now, and not only remembered
   * @param rival null unless caches use a primary that this one does not follow
   * @param hasTakenOver whether this one follows the last that caches said they use
   * @param isInUse whether a cache has just said that it uses this home
   * @param wasUsed whether one has said so since caches last used another
   */
  record Answer(
      @Nullable Reign reign,
      boolean isReached,
      @Nullable Precedence rival,
      boolean hasTakenOver,
      boolean isInUse,
      boolean wasUsed) {
    byte[] encode() {
      ByteWriter out = new ByteWriter().list(Stream.ofNullable(reign).toList(), Reign::writeTo);
      return writeRival(out.bool(isReached), rival)
          .bool(hasTakenOver)
          .bool(isInUse)
          .bool(wasUsed)
          .toBytes();
    }

    static Answer decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Answer(
          in.list(Reign::readFrom).stream().findAny().orElse(null),
          in.bool(),
          readRival(in),
          in.bool(),
          in.bool(),
          in.bool());
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<@Nullable Reign> reached;
  private @Nullable Reign reign;
  private long reachedNanos;
  private long usedUntilNanos;
  private @Nullable Precedence rival;
  private boolean wasRivalled;
  private boolean wasUsed;

  /**
   * @param reached gives null while no primary is in reach
   */
  public HomeStanding(Scheduler scheduler, Network network, Supplier<@Nullable Reign> reached) {
    this.scheduler = scheduler;
    this.network = network;
    this.reached = reached;
    network.listen(Network.Service.HOMES, this::onQuestion);
  }

  /** Null unless caches use another home. */
  public @Nullable Precedence rival() {
    return rival;
  }

  static byte[] question(@Nullable Precedence rival, boolean usesIt) {
    return writeRival(new ByteWriter(), rival).bool(usesIt).toBytes();
  }

  private void onQuestion(Peer from, byte[] question) {
    ByteReader in = new ByteReader(question);
    Precedence told = readRival(in);
    boolean usesIt = in.bool();
    usedUntilNanos = usesIt ? scheduler.nowNanos() + USED_NANOS : usedUntilNanos;
    Reign now = reached.get();
    if (now != null || scheduler.nowNanos() - reachedNanos > REMEMBERED_NANOS) {
      reign = now;
      reachedNanos = scheduler.nowNanos();
    }
    if (told != null) {
      rival = told.over(rival);
      wasRivalled = true;
    }
    if (rival != null && rival.yieldsTo(reign)) {
      rival = null;
    }
    wasUsed = rival == null && (wasUsed || usesIt);
    byte[] answer =
        new Answer(
                reign,
                now != null,
                rival,
                wasRivalled && rival == null,
                scheduler.nowNanos() < usedUntilNanos,
                wasUsed)
            .encode();
    network.send(from, Network.Service.HOMES, Network.Lane.REQUEST, answer);
  }

  private static ByteWriter writeRival(ByteWriter out, @Nullable Precedence rival) {
    return out.list(Stream.ofNullable(rival).toList(), Precedence::writeTo);
  }

  private static @Nullable Precedence readRival(ByteReader in) {
    return in.list(Precedence::readFrom).stream().findAny().orElse(null);
  }
}
