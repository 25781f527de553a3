package tidemark.net;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.HomePrimary;
import tidemark.core.Scheduler;
import tidemark.core.ServerRecord;

/**
 * A home node's side of the {@link HomeChoice}. It says which primary it has, and repeats what
 * caches have told it, for those that remember nothing. It runs on the network's thread.
 */
public final class HomeStanding {
  /** Shorter than a starting cache's wait, so that none vouches for its own successor. */
  private static final long USED_NANOS = 2 * Scheduler.SECONDS;

  /** What it answers. It is in use if a cache has just said so. */
  record Answer(@Nullable HomePrimary primary, @Nullable Precedence told, boolean isInUse) {
    byte[] encode() {
      ByteWriter out =
          new ByteWriter()
              .list(
                  Stream.ofNullable(primary).toList(),
                  (it, to) -> to.string(it.cluster()).varLong(it.adoption()).bool(it.hasSeat()));
      return Precedence.write(told, out).bool(isInUse).toBytes();
    }

    static Answer decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Answer(
          in.list(it -> new HomePrimary(it.string(), it.varLong(), it.bool())).stream()
              .findAny()
              .orElse(null),
          Precedence.read(in),
          in.bool());
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<@Nullable HomePrimary> primary;
  private final Consumer<ServerRecord> onRecord;
  private long usedUntilNanos;
  private @Nullable Precedence told;

  /**
   * @param onRecord gets the record that each cache keeps, and must not block
   */
  public HomeStanding(
      Scheduler scheduler,
      Network network,
      Supplier<@Nullable HomePrimary> primary,
      Consumer<ServerRecord> onRecord) {
    this.scheduler = scheduler;
    this.network = network;
    this.primary = primary;
    this.onRecord = onRecord;
    network.listen(Network.Service.HOMES, this::onQuestion);
  }

  /** Which home the caches say that they use; null if none has said. */
  public Precedence.@Nullable Use use() {
    return told == null ? null : told.use();
  }

  static byte[] question(
      @Nullable Precedence precedence, @Nullable ServerRecord record, boolean usesIt) {
    ByteWriter out = Precedence.write(precedence, new ByteWriter());
    return ServerRecord.write(record, out).bool(usesIt).toBytes();
  }

  private void onQuestion(Peer from, byte[] question) {
    ByteReader in = new ByteReader(question);
    Precedence precedence = Precedence.read(in);
    told = precedence == null ? told : precedence.and(told);
    Stream.ofNullable(ServerRecord.read(in)).forEach(onRecord);
    usedUntilNanos = in.bool() ? scheduler.nowNanos() + USED_NANOS : usedUntilNanos;
    Answer answer = new Answer(primary.get(), told, scheduler.nowNanos() < usedUntilNanos);
    network.send(from, Network.Service.HOMES, Network.Lane.REQUEST, answer.encode());
  }
}
