package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.log.EarlyFrame;
import tidemark.postgres.accord.Claim;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.Machine;
import tidemark.postgres.seal.Demands;
import tidemark.postgres.seal.ResumePoint;
import tidemark.postgres.seal.Sealer;
import tidemark.postgres.stream.Anchor;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Seal;
import tidemark.store.intake.Upstream;

/**
 * Follows PostgreSQL for one tenure, over as many connections as that takes.
 *
 * <p>If one cannot go on from the last seal, the slot is made anew, and every table is compared
 * with PostgreSQL's before it is served again.
 */
final class Following implements Upstream.Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Following.class);
  private static final long EMPTY_PERIOD_NANOS = 50 * Scheduler.MILLIS;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  /** For the first seconds after a stream has ended, in which the sites' proofs run out. */
  private static final Duration EAGER_PAUSE = Duration.ofMillis(40);

  private static final int EAGER_TRIES = 100;
  private static final Duration WRONG_SHOWN = Duration.ofHours(1);

  /**
   * The slot is invalid, its WAL has gone, it reaches back to before the publication, or its next
   * row is over 1 GB.
   */
  private static final Set<String> UNREADABLE_SLOT = Set.of("55000", "58P01", "42704", "54000");

  /** So many streams that end with no seal show that PostgreSQL cannot send what comes next. */
  private static final int MAX_FRUITLESS_STREAMS = 5;

  private final MirrorSettings settings;
  private final Intake intake;
  private final Mirror.Counters counters;
  private final Machine machine;
  private final Feed feed;
  private final SlotHold hold;
  private final String streamName;
  private final Demands demands;

  private final Offsets offsets;
  private final EarlyFrame.Outlet earlyOutlet;
  private final ScheduledExecutorService thread;
  private volatile @Nullable Link control;
  private volatile @Nullable Tables tables;
  private volatile @Nullable String trouble = "connecting";
  private volatile boolean isStopped;

  /**
   * Whether the catalog has been emptied, and no heartbeat sent since. An empty catalog promises
   * nothing, so it needs no seal, and sites can join while PostgreSQL cannot be followed. Guarded
   * by this.
   */
  private boolean isEmpty;

  /**
   * Whether the store is known to be the newest that there has been. If it runs on an old copy of
   * its disk, sites may have later rows, and only a new history makes them drop those.
   */
  private boolean isNewest;

  /** The id of the database whose slot was last ours, or 0. */
  private long followedDatabase;

  /** The last failure that was logged. Each try may pass through other troubles on its way. */
  private @Nullable String reported;

  private int fruitlessStreams;
  private int eagerTries;
  private long wrongRows;
  private long wrongUntilNanos;
  private long confirmedNanos;

  Following(
      MirrorSettings settings,
      Intake intake,
      Feed feed,
      SlotHold hold,
      Offsets offsets,
      EarlyFrame.Outlet earlyOutlet,
      Mirror.Counters counters) {
    this.earlyOutlet = earlyOutlet;
    this.settings = settings;
    this.intake = intake;
    this.counters = counters;
    wrongRows = counters.wrongRows().sum();
    this.feed = feed;
    machine = settings.url().machine();
    demands = new Demands(machine::nowNanos);
    this.offsets = offsets;
    thread = machine.newThreads("postgres-sealer", 1);
    wrongUntilNanos = machine.nowNanos();
    confirmedNanos = wrongUntilNanos;
    this.hold = hold;
    streamName = hold.streamName(intake);
  }

  void start() {
    thread.execute(this::run);
  }

  @Override
  public synchronized void prove(boolean isUrgent, Reply<Long> reply) {
    if (isEmpty) {
      demands.restartClock();
    }
    demands.add(isUrgent, reply);
  }

  @Override
  public synchronized void onTick(long nowNanos) {
    if (isEmpty && nowNanos - confirmedNanos > EMPTY_PERIOD_NANOS) {
      confirmedNanos = nowNanos;
      long taken = demands.take();
      intake.confirm(closedTs -> demands.answer(taken, closedTs));
    }
    demands.expire();
  }

  @Override
  public void stop(SqlException why) {
    isStopped = true;
    demands.end(why);

    feed.close();
    thread.shutdownNow();
    Link link = control;
    if (link != null) {
      link.close();
    }
  }

  @Nullable MirrorStatus status() {
    Tables current = tables;
    return isStopped
        ? null
        : new MirrorStatus(
            whyNotSealing(),
            demands.lagNanos() / Scheduler.MILLIS,
            wasWrong(),
            feed.denied(),
            feed.usage(),
            current == null ? List.of() : current.status(),
            feed.misfits());
  }

  private @Nullable String whyNotSealing() {
    String own = trouble;
    String holdup = feed.holdup();
    if (own != null) {
      return holdup == null ? own : own + "; " + holdup;
    }
    return demands.isStalled()
        ? Objects.requireNonNullElse(holdup, "PostgreSQL hangs, or its stream is behind")
        : null;
  }

  private synchronized boolean wasWrong() {
    long rows = counters.wrongRows().sum();
    if (rows != wrongRows) {
      wrongRows = rows;
      wrongUntilNanos = machine.nowNanos() + WRONG_SHOWN.toNanos();
    }
    return machine.nowNanos() - wrongUntilNanos < 0;
  }

  @Nullable Verification verify() {
    Tables current = tables;
    return current == null || isStopped || trouble != null ? null : current.verify();
  }

  private void run() {
    try {
      followedDatabase = Kept.databaseOf(intake.sources());
      if (Kept.decode(intake.sources()).isEmpty()
          || ResumePoint.decode(intake.position()).anchor() == null) {
        vouchForNothing(sealedServer());
      } else {
        // Sites join at the catalog, which a store shows from its first batch, be that no seal.
        intake.confirm(_ -> {});
        eagerTries = EAGER_TRIES;
      }
      while (!isStopped) {
        try (Link link = feed.connect(settings.url())) {
          control = link;
          follow(link);
        } catch (SQLException e) {
          report(Link.describe(e), null);
          // A stream that keeps failing is not hurried towards a new slot.
          eagerTries = fruitlessStreams == 0 ? eagerTries : 0;
        } catch (RuntimeException | OutOfMemoryError e) {
          report(e.toString(), e);
        }
        machine.sleep(eagerTries > 0 ? EAGER_PAUSE : RETRY_PAUSE);
        eagerTries = Math.max(0, eagerTries - 1);
      }
    } catch (InterruptedException | SqlException _) {
      // The tenure is over.
    }
  }

  private void report(String why, @Nullable Throwable bug) {
    if (!isStopped && !why.equals(reported)) {
      LOG.warn("Not following {}: {}", settings.url(), why, bug);
    }
    reported = why;
    trouble = why;
  }

  private void follow(Link link) throws SQLException, InterruptedException {
    HeapExhausted.throwUnlessReserved();
    List<Lack> lacks = feed.lacks(link);
    if (!lacks.isEmpty()) {
      standAside(link);
      throw new SQLException(lacks.getFirst().toString());
    }
    Slot slot = Slot.of(link);
    // First of all, so that a leader that is cut off learns in time that it has been replaced.
    hold.takeOver(slot, intake);
    // A slot is made only for a publication. One that exists can be decoded during the reading.
    ServerCatalog beforeSlot =
        ResumePoint.decode(intake.position()).anchor() == null ? feed.readCatalog(link) : null;
    dropFormerSlot(link, slot);
    Slot.State state = hold.takeOver(slot, intake);
    followedDatabase = slot.database();
    ResumePoint place = ResumePoint.decode(intake.position());
    Anchor anchor = place.anchor();
    if (anchor != null && !place.isWithinReach(state, serverPosition(link))) {
      if (state != null) {
        // A later store has moved the slot on, if this process has been resumed from a snapshot.
        isNewest =
            (isNewest || !state.isUsable()) && state.confirmedPosition() <= anchor.position();
      }
      startOver("the slot is lost, or is not where it was left");
      return;
    }
    if (anchor != null && fruitlessStreams >= MAX_FRUITLESS_STREAMS) {
      startOver("the stream keeps failing at one place: " + trouble);
      return;
    }
    String server = link.serverStart();
    offsets.onSealed(new Claim(sealedServer(), place.walOffset()), server);
    AgreedOffset offset = AgreedOffset.await(offsets, machine, server, serverPosition(link));
    if (offset.claim().offsetOn(sealedServer()) > place.walOffset()) {
      // Sites turn this server's positions into tokens themselves, until they join a new history.
      LOG.warn("Comparing every table, since another home node has raised the timestamps");
      isNewest = false;
      vouchForNothing("");
      return;
    }
    if (beforeSlot != null) {
      if (beforeSlot.publication() == null) {
        trouble = "waiting for the publication to be made";
        return;
      }
      trouble = "making the slot, which waits for open transactions";
      slot.drop();
      try (Link maker = Link.openReplication(settings.url(), streamName, List.of())) {
        control = maker;
        slot.create(maker, beforeSlot.database().serverVersion());
      }
      control = link;
    }
    int fruitlessBefore = fruitlessStreams;
    try (Feed.Stream stream = feed.open(link, slot, anchor == null ? 0 : anchor.position());
        Copier copier = new Copier(settings.url(), link, intake, demands, counters.copiedRows());
        TableDrafts tableDrafts =
            new TableDrafts(stream::pollPreview, intake, settings.limits(), counters.drafts())) {
      Tables current =
          new Tables(
              intake,
              link,
              copier,
              tableDrafts,
              stream::horizon,
              beforeSlot != null ? beforeSlot : feed.readCatalog(link),
              settings.limits().heldBytes(),
              settings.takeOutList(),
              counters);
      if (anchor != null && feed.hasStoodSince(current.server(), anchor.position())) {
        current.onCatalogOlderThanLastSeal();
      }
      // A server that is short of connections must not count as one that cannot send.
      stream.awaitConnections();
      tables = current;
      setEmpty(false);
      EarlyChanges early = new EarlyChanges(intake, earlyOutlet);
      stream.watch(early);
      Sealer sealer =
          new Sealer(
              stream,
              new StoreTarget(stream, current, intake, early, counters, settings),
              demands,
              offset);
      fruitlessStreams++;
      if (sealer.rejoin()) {
        isNewest = true;
        sealer.sealOnce();
        fruitlessStreams = 0;
        LOG.info("Following {}", settings.url());
        trouble = null;
        reported = null;
        eagerTries = EAGER_TRIES;
        sealer.run();
      } else {
        tables = null;
        startOver("the server's history is not the one that was followed");
      }
    } catch (SQLException e) {
      String code = String.valueOf(e.getSQLState());
      // An internal error, or one of the server's files, counts even if no stream came of it.
      if (fruitlessStreams == fruitlessBefore && (code.startsWith("XX") || code.startsWith("58"))) {
        fruitlessStreams++;
      }
      if (anchor == null || !UNREADABLE_SLOT.contains(code)) {
        throw e;
      }
      startOver(Link.describe(e));
    } catch (HeapExhausted _) {
      // The same changes would fill the heap again, here or on the next leader.
      startOver(HeapExhausted.WHY);
    }
  }

  private synchronized void setEmpty(boolean value) {
    isEmpty = value;
  }

  /**
   * Another database may have taken the name, while the former one lives on with our slot. One that
   * has moved beyond our last seal, or is in use, has become somebody else's.
   */
  private void dropFormerSlot(Link link, Slot current) throws SQLException, InterruptedException {
    Slot former = Slot.of(link, followedDatabase);
    Slot.State state =
        followedDatabase == 0 || former.name().equals(current.name()) ? null : former.state();
    Anchor anchor = ResumePoint.decode(intake.position()).anchor();
    if (state != null
        && (state.holder() == 0 || SlotHold.isOfCluster(state, intake))
        && (anchor == null || state.confirmedPosition() <= anchor.position())) {
      hold.takeOver(former, intake);
      former.drop();
      LOG.info("Dropped the slot {}, of the database that had this name before", former.name());
    }
  }

  static long serverPosition(Link link) throws SQLException {
    return link.one("SELECT (pg_current_wal_insert_lsn() - '0/0')::int8", row -> row.getLong(1));
  }

  /** Only a person can mend what is lacking, and until then the slot would only hold WAL. */
  private void standAside(Link link) throws SQLException, InterruptedException {
    if (ResumePoint.decode(intake.position()).anchor() != null
        && !link.one("SELECT pg_is_in_recovery()", row -> row.getBoolean(1))) {
      Slot slot = Slot.of(link);
      dropFormerSlot(link, slot);
      hold.takeOver(slot, intake);
      slot.drop();
      vouchForNothing(sealedServer());
    }
  }

  private void startOver(String why) throws InterruptedException {
    LOG.warn("Making a new slot, and comparing every table: {}", why);
    fruitlessStreams = 0;
    counters.restarts().increment();
    vouchForNothing(sealedServer());
  }

  /** The one whose positions the offset is for; empty before the first seal. */
  private String sealedServer() {
    Origin origin = intake.catalog().origin();
    return origin == null ? "" : origin.definitions().serverStart();
  }

  /** The rows stay, but no name leads to them. */
  private void vouchForNothing(String server) throws InterruptedException {
    tables = null;
    long walOffset = ResumePoint.decode(intake.position()).walOffset();
    Origin origin = new Origin(settings.url().database(), walOffset, Definitions.noneOn(server));
    Catalog old = intake.catalog();
    byte[] sources = old.tables().isEmpty() ? Kept.encode(0, List.of()) : intake.sources();
    intake.startOver(
        new Seal.Schema(Catalog.mirroring(origin, old.nextId(), old.tables()), sources),
        new ResumePoint(walOffset, null).encode(),
        /* isNewHistory= */ !isNewest);
    isNewest = true;
    setEmpty(true);
  }
}
