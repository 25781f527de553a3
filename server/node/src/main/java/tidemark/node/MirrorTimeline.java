package tidemark.node;

import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.origin.CommitLog;
import tidemark.origin.Database;
import tidemark.pool.Timeline;
import tidemark.postgres.connect.Positions;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;

/** Follows a mirror for the pool, which asks from a thread of its own. */
final class MirrorTimeline implements Timeline, CommitLog.LogListener {
  private final Scheduler scheduler;
  private final Database database;
  private final Positions positions;
  private final Consumer<String> hurryFeed;

  /** The sites for which a seal is about to be asked. */
  private final Set<String> due = ConcurrentHashMap.newKeySet();

  private volatile boolean leads;
  private volatile long closedTs;
  private volatile Origin origin = new Origin("", 0, Definitions.NONE);

  /** Call it on the scheduler's thread. */
  MirrorTimeline(
      Positions positions,
      Scheduler scheduler,
      Database database,
      String self,
      Consumer<String> hurryFeed) {
    this.scheduler = scheduler;
    this.positions = positions;
    this.database = database;
    this.hurryFeed = hurryFeed;
    database.follow(this);
    catchUp();
    scheduler.repeat(100 * Scheduler.MILLIS, () -> leads = self.equals(database.leader()));
  }

  @Override
  public boolean leads() {
    return leads;
  }

  @Override
  public void onFrame(Frame frame) {
    catchUp();
  }

  private void catchUp() {
    origin = Objects.requireNonNullElse(database.catalog().origin(), origin);
    closedTs = database.closedTs();
  }

  @Override
  public long closedTs() {
    return closedTs;
  }

  @Override
  public long tokenOf(long position) {
    return origin.token(position);
  }

  @Override
  public void readPosition(InetSocketAddress server, Reply<Long> reply) {
    positions.ask(server, reply);
  }

  @Override
  public void hurry(String site) {
    if (due.add(site)) {
      scheduler.execute(
          () -> {
            due.remove(site);
            database.prove(Reply.of(_ -> hurryFeed.accept(site), _ -> {}));
          });
    }
  }
}
