package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import tidemark.log.Touch;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Machine;
import tidemark.postgres.seal.ResumePoint;
import tidemark.postgres.seal.Target;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Seal;
import tidemark.store.intake.UnstorableRows;

/** Takes the seals of one connection into the store. */
final class StoreTarget implements Target {
  /** Withholding the tables is worth it only once a seal would be nearly too large to be listed. */
  private static final int SEALS_WORTH_WITHHOLDING = 24;

  private static final Duration CROWDED_PAUSE = Duration.ofMillis(1);

  private final Feed.Stream source;
  private final Tables tables;
  private final Intake intake;
  private final EarlyChanges early;
  private final Mirror.Counters counters;
  private final Machine machine;
  private final long sealBytes;

  /** They may lie anywhere before the next heartbeat, so every seal up to that tells of them. */
  private final Set<Tripwires.Stir> stirs = EnumSet.noneOf(Tripwires.Stir.class);

  /** Of the small commits since an early seal was last considered. */
  private long gatheredBytes;

  private int forgoneSeals;

  /** That of the last seal. Offsets only rise, so a commit's token errs low until the next. */
  private long walOffset;

  StoreTarget(
      Feed.Stream source,
      Tables tables,
      Intake intake,
      EarlyChanges early,
      Mirror.Counters counters,
      MirrorSettings settings) {
    this.source = source;
    this.tables = tables;
    this.intake = intake;
    this.early = early;
    this.counters = counters;
    machine = settings.url().machine();
    sealBytes = settings.limits().sealBytes();
    walOffset = place().walOffset();
  }

  @Override
  public Fingerprint fingerprint() {
    return tables.server().fingerprint();
  }

  @Override
  public void readCatalog(boolean isLast) throws SQLException {
    tables.adopt(source.readChangedCatalog(), isLast);
  }

  @Override
  public boolean apply(StreamedCommit commit) {
    HeapExhausted.throwUnlessReserved();
    tables.apply(commit, commit.endPosition() + walOffset + 1);
    if (commit.changes().isEmpty() || commit.changes().size() >= BulkBudget.BULK_ROWS) {
      return false;
    }
    gatheredBytes += commit.bytes();
    return gatheredBytes >= sealBytes;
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
    tables.endWithholding();
    store(ts, commits, place, onDurable);
    stirs.clear();
  }

  @Override
  public boolean maybeSealEarly(long ts, int commits, ResumePoint place, LongConsumer onDurable)
      throws InterruptedException {
    gatheredBytes = 0;
    if (!tables.canSealEarly()
        && (++forgoneSeals % SEALS_WORTH_WITHHOLDING != 0 || !tables.tryWithholding())) {
      return false;
    }
    while (intake.isCrowded()) {
      machine.sleep(CROWDED_PAUSE);
    }
    store(ts, commits, place, onDurable);
    return true;
  }

  @Override
  public boolean maybeSealLate(long ts, int commits, ResumePoint place, LongConsumer onDurable)
      throws InterruptedException {
    if (!tables.tryWithholding()) {
      return false;
    }
    store(ts, commits, place, onDurable);
    return true;
  }

  private void store(long ts, int commits, ResumePoint place, LongConsumer onDurable)
      throws InterruptedException {
    Tables.Batch batch =
        tables.gather(place.walOffset(), Objects.requireNonNull(place.anchor()).xid());
    long micros = source.takeMicros();
    stirs.addAll(source.takeStirs());
    List<Integer> stirred = stirs.stream().map(StoreTarget::touchOf).toList();

    while (true) {
      HeapExhausted.throwUnlessReserved();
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
                new ResumePoint(
                        place.walOffset(), place.anchor(), tables.soundButWithheld(), List.of())
                    .encode()),
            heavy -> noteHeavy(intake, heavy),
            onDurable);
        break;
      } catch (UnstorableRows failure) {
        batch = tables.without(failure, batch, place.walOffset());
      }
    }
    tables.onSealed();
    walOffset = place.walOffset();
    early.onSealed(walOffset, tables);
    gatheredBytes = 0;
    forgoneSeals = 0;
    counters.seals().increment();
  }

  /** The seal's own position replaces the note, if the leader lives to send that. */
  static void noteHeavy(Intake intake, int primaryIndexId) {
    intake.amendPosition(ResumePoint.decode(intake.position()).withHeavy(primaryIndexId).encode());
  }

  private static int touchOf(Tripwires.Stir stir) {
    return switch (stir) {
      case RELATIONS -> Touch.RELATIONS;
      case ROUTINES -> Touch.CATALOG;
    };
  }
}
