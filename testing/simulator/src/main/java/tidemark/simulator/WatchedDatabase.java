package tidemark.simulator;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.origin.Database;
import tidemark.origin.Extract;
import tidemark.origin.History;
import tidemark.origin.Layout;
import tidemark.origin.LogMark;
import tidemark.origin.Snapshots.Asker;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Fill;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.testkit.SimNode;

/** A replica that reports which writes it is still running, since only those may take long. */
record WatchedDatabase(Database replica, SimNode node, Consumer<UUID> onRunning)
    implements Database {
  private static final long REPORT_NANOS = 100 * Scheduler.MILLIS;

  @Override
  public void write(Write write, long issuedTs, Reply<WriteOutcome> reply) {
    AtomicBoolean done = new AtomicBoolean();
    reportLater(write.transaction(), done);
    replica.write(
        write,
        issuedTs,
        Reply.of(
            outcome -> {
              done.set(true);
              reply.succeed(outcome);
            },
            error -> {
              done.set(true);
              reply.fail(error);
            },
            reply::isWanted));
  }

  private void reportLater(UUID transaction, AtomicBoolean done) {
    node.schedule(
        REPORT_NANOS,
        () -> {
          if (!done.get()) {
            onRunning.accept(transaction);
            reportLater(transaction, done);
          }
        });
  }

  @Override
  public @Nullable History history() {
    return replica.history();
  }

  @Override
  public @Nullable String leader() {
    return replica.leader();
  }

  @Override
  public long closedTs() {
    return replica.closedTs();
  }

  @Override
  public long keptAfterTs() {
    return replica.keptAfterTs();
  }

  @Override
  public boolean lacks(LogMark mark) {
    return replica.lacks(mark);
  }

  @Override
  public Catalog catalog() {
    return replica.catalog();
  }

  @Override
  public void follow(LogListener listener) {
    replica.follow(listener);
  }

  @Override
  public void prove(Reply<Long> reply) {
    replica.prove(reply);
  }

  @Override
  public void read(Call call, long pinnedTs, Asker asker, Reply<Fill> reply) {
    replica.read(call, pinnedTs, asker, reply);
  }

  @Override
  public void readInPages(Call call, long pinnedTs, Asker asker, Reply<FirstPage> reply) {
    replica.readInPages(call, pinnedTs, asker, reply);
  }

  @Override
  public void fetch(
      Extract.Batch batch, Function<List<Extract>, byte[]> encode, Reply<byte[]> reply) {
    replica.fetch(batch, encode, reply);
  }

  @Override
  public void layout(int indexId, Reply<Layout> reply) {
    replica.layout(indexId, reply);
  }

  @Override
  public void readLog(long afterTs, int maxBytes, Reply<Frame> reply) {
    replica.readLog(afterTs, maxBytes, reply);
  }
}
