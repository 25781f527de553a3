package tidemark.home;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlState;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.origin.Database;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.protocol.Branch;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRead;
import tidemark.protocol.HomeRoute;
import tidemark.protocol.HomeTime;
import tidemark.protocol.ProbeClock;
import tidemark.results.Source;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;

/**
 * Serves a database replica's own clients. Nothing is cached: the leader runs every statement. The
 * methods that take no reply may be called on any thread.
 */
final class DirectBackend implements Backend, HomeRoute {
  /** A proof of freshness is reused for this part of a read's bound, at most. */
  private static final int PROOF_SHARE = 2;

  /** The last frame, and when it came. */
  private record Applied(long closedTs, Catalog catalog, long nanos) {}

  private final Scheduler scheduler;
  private final Database database;
  private final List<Peer> replicas;
  private final HomeClient home;
  private final Branch noBranch = Branch.none();
  private volatile @Nullable Applied applied;

  /** The time at the leader less this node's elapsed time, in microseconds; null while leading. */
  private volatile @Nullable HomeTime leaderOffset;

  /** When that was asked for, by the probe clock. */
  private volatile long timedNanos = Long.MIN_VALUE;

  private final ProbeClock probeClock;
  private long proofSentNanos;
  private long leaderReachedNanos = Long.MIN_VALUE;

  /** The log comes by another port than the one that statements take, and may come alone. */
  private volatile boolean isLeaderOutOfReach;

  private @Nullable Floor proof;

  DirectBackend(
      Scheduler scheduler,
      Network network,
      Database database,
      List<Peer> replicas,
      RandomGenerator random) {
    this.scheduler = scheduler;
    this.probeClock = new ProbeClock(scheduler);
    this.database = database;
    this.replicas = replicas;
    this.home = new HomeClient(scheduler, network, this, () -> 1, random);
    database.follow(
        _ -> applied = new Applied(database.closedTs(), database.catalog(), scheduler.nowNanos()));
    scheduler.repeat(Scheduler.SECONDS, () -> askTheTime(network.self()));
  }

  /** A follower may be far behind in the log, and a write dated by that would be too old to run. */
  private void askTheTime(Peer self) {
    if ((self.name().equals(database.leader()) && !isTimeInDoubt())
        || database.catalog().origin() != null) {
      leaderOffset = null;
      noteLeaderReached();
    } else {
      long askedNanos = scheduler.nowNanos();
      awaitTime(
          0,
          Reply.of(
              _ -> noteLeaderReached(), _ -> isLeaderOutOfReach = leaderReachedNanos < askedNanos));
    }
  }

  @Override
  public boolean isTimeInDoubt() {
    return timedNanos < probeClock.leaptNanos();
  }

  @Override
  public void awaitTime(long waitedNanos, Reply<Boolean> reply) {
    long askedNanos = probeClock.nowNanos();
    home.time(
        deadline(waitedNanos),
        Reply.of(
            time -> {
              if (askedNanos >= timedNanos) {
                leaderOffset = time.plus(-scheduler.nowNanos() / 1_000);
                timedNanos = askedNanos;
              }
              reply.succeed(true);
            },
            reply::fail));
  }

  private void noteLeaderReached() {
    leaderReachedNanos = scheduler.nowNanos();
    isLeaderOutOfReach = false;
  }

  @Override
  public @Nullable Catalog catalogAt(long token) {
    Applied last = applied;
    return last != null && token <= last.closedTs ? last.catalog : null;
  }

  @Override
  public void catalog(long token, long maxStalenessNanos, long waitedNanos, Reply<Catalog> reply) {
    home.catalog(floor(token, maxStalenessNanos), deadline(waitedNanos), reply);
  }

  @Override
  public boolean followsLog() {
    return false;
  }

  @Override
  public long nowMicros() {
    HomeTime offset = leaderOffset;
    long wallMicros =
        offset == null
            ? scheduler.wallMicros()
            : offset.wallMicros() + scheduler.nowNanos() / 1_000;
    return new HomeTime(homeMicros(), wallMicros).nowMicros();
  }

  @Override
  public void read(Read read, long waitedNanos, Reply<ReadResult> asker) {
    // Answers come with epochs. But the log cannot go back while this replica and its sessions
    // last.
    Reply<ReadResult> reply =
        Reply.of(
            result -> asker.succeed(result.in(Floor.NO_HISTORY)), asker::fail, asker::isWanted);
    if (read.isPinnedBelow(read.token())) {
      reply.fail(Read.pinnedTooEarly());
      return;
    }
    long sentNanos = probeClock.nowNanos();
    Floor floor =
        floor(Math.max(read.token(), read.pinnedTs()), read.maxStalenessNanos())
            .atLeast(read.schemaTs());
    HomeRead request = new HomeRead(read.call(), floor, read.pinnedTs(), /* shared= */ false);
    home.read(
        request,
        deadline(waitedNanos),
        Reply.of(
            answer -> {
              if (!floor.proved() && sentNanos >= proofSentNanos) {
                proofSentNanos = sentNanos;
                proof = new Floor(answer.history(), 0, answer.floorTs(), true);
              }
              ReadResult result = answer.toResult(read.pinnedTs(), Source.HOME);
              // A mirror's rows have all of a seal, and a cache would take a label inside it at its
              // word.
              boolean isOfSeal = read.pinnedTs() == 0 && database.catalog().origin() != null;
              reply.succeed(isOfSeal ? result.labelled(result.throughTs()) : result);
            },
            error -> {
              if (error.is(SqlState.NEEDS_PAGES)) {
                home.readInPages(request, reply);
              } else {
                reply.fail(error);
              }
            },
            reply::isWanted));
  }

  private Floor floor(long token, long maxStalenessNanos) {
    return proof != null && probeClock.nowNanos() - proofSentNanos < maxStalenessNanos / PROOF_SHARE
        ? new Floor(proof.history(), token, Math.max(token, proof.ts()), true)
        : new Floor(Floor.NO_HISTORY, token, token, false);
  }

  private long deadline(long waitedNanos) {
    return scheduler.nowNanos() - waitedNanos + HomeClient.PATIENCE_NANOS;
  }

  @Override
  public void write(Write write, long waitedNanos, Reply<WriteOutcome> reply) {
    home.write(write, waitedNanos, reply);
  }

  @Override
  public void explain(Call call, Reply<List<String>> reply) {
    reply.succeed(List.of("Runs on the leading home node, uncached. Ask a cache for its ranges."));
  }

  @Override
  public boolean isReady() {
    return database.history() != null
        && silenceNanos() < Read.MAX_STALENESS_NANOS
        && !isLeaderOutOfReach
        && database.obstacle() == null;
  }

  @Override
  public @Nullable String obstacle() {
    String own = database.obstacle();
    if (own == null && isLeaderOutOfReach && silenceNanos() < Read.MAX_STALENESS_NANOS) {
      return "It gets the log, but the leader does not answer on its node port, at "
          + leader().address();
    }
    return own != null ? own : home.obstacle();
  }

  @Override
  public List<Peer> replicas() {
    return replicas;
  }

  @Override
  public Peer leader() {
    String name = database.leader();
    for (Peer replica : replicas) {
      if (replica.name().equals(name)) {
        return replica;
      }
    }
    return replicas.getFirst();
  }

  /** It keeps no rows, and the leader checks the epoch of each floor. */
  @Override
  public Branch branch() {
    return noBranch;
  }

  @Override
  public long roundTripNanos() {
    return 0;
  }

  @Override
  public long silenceNanos() {
    Applied last = applied;
    return last == null ? Long.MAX_VALUE : scheduler.nowNanos() - last.nanos;
  }

  /** The leader proves each of a replica's own reads. */
  @Override
  public boolean hasFreshProof() {
    return true;
  }

  @Override
  public long homeMicros() {
    Applied last = applied;
    if (last == null) {
      return 0;
    }
    if (last.catalog.origin() != null) {
      return scheduler.wallMicros();
    }
    long nowNanos = scheduler.nowNanos();
    long byLog = last.closedTs + (nowNanos - last.nanos) / 1_000;
    HomeTime offset = leaderOffset;
    return offset == null ? byLog : Math.max(byLog, offset.ts() + nowNanos / 1_000);
  }
}
