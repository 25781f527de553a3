package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import tidemark.log.Touch;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.seal.ResumePoint;
import tidemark.postgres.seal.Target;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Seal;
import tidemark.store.intake.UnstorableRows;

/** Takes the seals of one connection into the store. */
record StoreTarget(Feed.Stream source, Tables tables, Intake intake, Mirror.Counters counters)
    implements Target {
  @Override
  public Fingerprint fingerprint() {
    return tables.server().fingerprint();
  }

  @Override
  public void readCatalog(boolean isLast) throws SQLException {
    tables.adopt(source.readChangedCatalog(), isLast);
  }

  @Override
  public void apply(StreamedCommit commit) {
    tables.apply(commit);
  }

  @Override
  public long closedTs() {
    return intake.closedTs();
  }

  @Override
  public ResumePoint place() {
    return ResumePoint.decode(intake.position());
  }

  @Override
  public void onceSynced(Runnable task) {
    intake.replicas().onceDurable(task);
  }

  @Override
  public void seal(long ts, int commits, ResumePoint place, LongConsumer onDurable)
      throws InterruptedException {
    Tables.Batch batch =
        tables.gather(place.walOffset(), Objects.requireNonNull(place.anchor()).xid());
    long micros = source.takeMicros();
    List<Integer> stirred = source.takeStirs().stream().map(StoreTarget::touchOf).toList();
    while (true) {
      List<Integer> touched =
          Stream.concat(stirred.stream(), batch.touched().stream()).distinct().toList();
      try {
        intake.seal(
            new Seal(
                ts,
                commits,
                micros,
                batch.deltas(),
                batch.schema(),
                batch.keptIndexes(),
                touched,
                place.encode()),
            onDurable);
        break;
      } catch (UnstorableRows failure) {
        batch = tables.without(failure, batch, place.walOffset());
      }
    }
    tables.onSealed();
    counters.seals().increment();
  }

  private static int touchOf(Tripwires.Stir stir) {
    return switch (stir) {
      case RELATIONS -> Touch.RELATIONS;
      case ROUTINES -> Touch.CATALOG;
    };
  }
}
