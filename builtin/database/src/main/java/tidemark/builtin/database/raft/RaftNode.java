package tidemark.builtin.database.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.builtin.database.recovery.OwnReplica;
import tidemark.builtin.database.recovery.Question;
import tidemark.builtin.database.recovery.Question.Purpose;
import tidemark.builtin.database.recovery.RaftPosition;
import tidemark.builtin.database.recovery.Recovery;
import tidemark.store.files.DataDirectory;
import tidemark.store.raftfiles.ClusterIdentity;
import tidemark.store.raftfiles.Seeds;
import tidemark.store.raftfiles.VoteFile;
import tidemark.store.replica.Listening;
import tidemark.store.replica.Replica;
import tidemark.store.state.Applier;
import tidemark.store.state.LogEntry;
import tidemark.store.state.Milestone;
import tidemark.store.state.ReplicatedLog;

/** One run of a Ratis server, from its start until it is closed or fails. */
public final class RaftNode implements ReplicatedLog, AutoCloseable {
  private static final RaftGroupId GROUP = RaftGroupId.valueOf(DataDirectory.GROUP);
  private static final long SNAPSHOT_TIMEOUT_MILLIS = 2_000;

  /** A follower that is silent for longer is not waited for while it catches up. */
  private static final long ABSENT_MILLIS = 10_000;

  /** An entry carries up to a megabyte of bulk rows. */
  private static final int BACKLOG_ENTRIES = 200;

  private static final long HAND_OVER_MILLIS = 500;
  private static final long SILENT_MILLIS = 2_000;
  private static final Duration ROLL_CALL_PERIOD = Duration.ofMillis(25);
  private static final Duration SLOW_ROLL_CALL_PERIOD = Duration.ofMillis(200);
  private static final Duration WITNESS_PERIOD = Duration.ofSeconds(1);
  private static final Duration LISTENING_PERIOD = Duration.ofMillis(50);
  private static final Duration DAMAGED_LEAD = Duration.ofSeconds(5);
  private static final int QUICK_ROLL_CALLS = 200;

  /** About 5 s. They are counted and not timed, since the process may have been paused. */
  private static final int MOST_UNRECORDED_CHECKS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);

  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final RollCall rollCall;
  private final Recovery recovery;
  private final Thread caller =
      Thread.ofPlatform().name("db-roll-call").daemon().unstarted(this::callRoll);
  private final Thread abdicator;
  private volatile @Nullable Exception rollCallFailure;
  private final AtomicBoolean isNewSnapshotWanted = new AtomicBoolean();
  private final boolean isFromSeed;
  private final RaftMachine machine;
  private final RaftServer server;
  private final LogSegments segments;
  private final Listening listening;
  private final VoteFile vote;
  private final BooleanSupplier mayHaveForgotten;
  private long handOverDueNanos = System.nanoTime();
  private int unrecordedChecks;

  private RaftNode(
      StoreSettings settings,
      DataDirectory directory,
      Replica replica,
      Predicate<String> isCutOff,
      BooleanSupplier mayHaveForgotten)
      throws IOException {
    ClusterIdentity identity = Seeds.prepare(directory, settings.names());
    this.mayHaveForgotten = mayHaveForgotten;
    listening = replica.listening();
    segments = new LogSegments(directory.log());
    vote = new VoteFile(directory);
    recovery =
        new Recovery(
            directory,
            identity,
            settings.self(),
            settings.names(),
            new Own(settings.self(), replica),
            this::ask);
    isFromSeed = identity.isSeeded();
    machine = new RaftMachine(directory, settings, replica, this, recovery::catchesUpAt);
    List<RaftPeer> peers =
        settings.members().stream()
            .map(
                member ->
                    RaftPeer.newBuilder().setId(member.name()).setAddress(member.address()).build())
            .toList();
    Parameters parameters =
        RaftConfiguration.parameters(
            settings,
            new ReplicaFilter(
                isCutOff,
                (sender, message) ->
                    machine.failure() == null
                        && !mayHaveForgotten.getAsBoolean()
                        && recovery.admits(sender, message),
                machine::appliedIndex),
            RollCall.service(settings.self(), this::answer));
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(settings.self()))
            .setGroup(RaftGroup.valueOf(GROUP, peers))
            .setStateMachine(machine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RaftConfiguration.properties(settings, directory))
            .setParameters(parameters)
            .build();
    rollCall = new RollCall(settings, GrpcConfigKeys.TLS.conf(parameters));
    Abdication abdication =
        new Abdication(
            () -> server.getDivision(GROUP),
            () -> replica.reached().last().closedTs(),
            this::handOver);
    abdicator = Thread.ofPlatform().name("db-abdication").daemon().unstarted(abdication);
  }

  /**
   * Starts a run.
   *
   * @param mayHaveForgotten whether its memory may have been set back, votes and acknowledgements
   *     and all. It then fails, and its next run recovers as after a crash.
   */
  public static RaftNode start(
      StoreSettings settings,
      DataDirectory directory,
      Replica replica,
      Predicate<String> isCutOff,
      BooleanSupplier mayHaveForgotten)
      throws IOException {
    // Or else a port that is taken would end the process, with no word to the caller.
    ExitUtils.disableSystemExit();
    RaftNode node = new RaftNode(settings, directory, replica, isCutOff, mayHaveForgotten);
    try {
      node.server.start();
      // Only now, with the folder and the port its own, is it sure that its last run has ended.
      node.caller.start();
      node.abdicator.start();
    } catch (IOException | RuntimeException e) {
      node.close();
      Throwable cause = e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
      throw new IOException(
          "cannot start the database at %s in %s: %s"
              .formatted(settings.address(), directory.root(), cause.getMessage()),
          e);
    }
    return node;
  }

  @Override
  public void append(byte[] entry, Runnable onDoubt) {
    // Replicas of the first release vote without asking whether a candidate may stand.
    if (recovery.trouble() != null) {
      onDoubt.run();
      return;
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(GROUP)
            .setCallId(calls.incrementAndGet())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The server would hand the request to a pool, and so lose the order. Its division does not.
      var _ =
          ((RaftClientAsynchronousProtocol) server.getDivision(GROUP))
              .submitClientRequestAsync(request)
              .whenComplete(
                  (reply, error) -> {
                    if (error != null || !reply.isSuccess() || machine.failure() != null) {
                      onDoubt.run();
                    }
                  });
    } catch (IOException | RuntimeException e) {
      onDoubt.run();
    }
  }

  @Override
  public long restoredAboveTs() {
    return recovery.aboveTs();
  }

  /** Whether its cluster began with a restore or a rebuild, or grew from a lone replica. */
  public boolean isFromSeed() {
    return isFromSeed;
  }

  @Override
  public boolean isBacklogged() {
    try {
      OptionalLong furthest =
          server.getDivision(GROUP).getCommitInfos().stream()
              .filter(info -> !info.getServer().getId().equals(server.getId().toByteString()))
              .mapToLong(CommitInfoProto::getCommitIndex)
              .max();
      return furthest.isPresent()
          && furthest.getAsLong() < machine.appliedIndex() - BACKLOG_ENTRIES;
    } catch (IOException closed) {
      return false;
    }
  }

  /** A lone replica calls the roll before it has a machine. */
  private final class Own implements OwnReplica {
    private final String self;
    private final Replica replica;

    Own(String self, Replica replica) {
      this.self = self;
      this.replica = replica;
    }

    @Override
    public long aboveTs() {
      return replica.restoredAboveTs();
    }

    @Override
    public long appliedIndex() {
      return machine == null ? 0 : machine.appliedIndex();
    }

    @Override
    public Milestone milestone() {
      return machine == null ? Milestone.NONE : machine.milestone();
    }

    @Override
    public boolean lacks(Milestone other) {
      Applier.Reached reached = replica.reached();
      if (other.index() <= reached.last().index()) {
        return !other.equals(Milestone.NONE)
            && reached.epochs().lacks(other.epoch(), other.closedTs());
      }
      try {
        LogEntryProto entry = server.getDivision(GROUP).getRaftLog().get(other.index());
        return entry == null
            || !entry.hasStateMachineLogEntry()
            || LogEntry.decode(entry.getStateMachineLogEntry().getLogData().toByteArray()).tenure()
                != other.tenure();
      } catch (IOException e) {
        LOG.debug("Cannot read entry {}", other.index(), e);
        return false;
      }
    }

    @Override
    public boolean isServing() {
      return self.equals(replica.leader()) && !replica.isListening();
    }

    @Override
    public void onServing(String other) {
      if (other.equals(replica.leader())) {
        replica.listening().end();
      }
    }

    @Override
    public void onOthersStarted() {
      replica.listening().again();
    }
  }

  private Question.Answer ask(Question question) throws IOException {
    return rollCall.ask(question);
  }

  private void requireOwnMemory() throws IOException {
    if (mayHaveForgotten.getAsBoolean()) {
      throw new IOException("its clock has leapt, so it may have been resumed from a snapshot");
    }
  }

  private Question.Answer answer(Question question) throws IOException {
    requireOwnMemory();
    if (question.purpose() == Purpose.SNAPSHOT) {
      isNewSnapshotWanted.set(true);
    }
    return recovery.answer(question, reach().orElseThrow(() -> new IOException("it is busy")));
  }

  private void callRoll() {
    try {
      for (long round = 0; !recovery.isCaughtUp(); round++) {
        Optional<RaftPosition> own = reach();
        if (own.isPresent()) {
          recovery.callRoll(own.get());
        }
        Thread.sleep(round < QUICK_ROLL_CALLS ? ROLL_CALL_PERIOD : SLOW_ROLL_CALL_PERIOD);
      }
      while (true) {
        recovery.witness();
        // The answers also tell when the leader has begun to serve.
        Thread.sleep(listening.isOn() ? LISTENING_PERIOD : WITNESS_PERIOD);
      }
    } catch (InterruptedException e) {
      // The node is closing.
    } catch (IOException | RuntimeException e) {
      rollCallFailure = e;
    }
  }

  /** Empty while a snapshot takes the place of the log, when neither tells. */
  private Optional<RaftPosition> reach() throws IOException {
    RaftServer.Division division = server.getDivision(GROUP);
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    if (machine.getLifeCycleState() != LifeCycle.State.RUNNING) {
      return Optional.empty();
    }
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    long term = division.getInfo().getCurrentTerm();
    return Optional.of(
        new RaftPosition(term, last == null ? RaftPosition.NO_ENTRY : last)
            .max(
                snapshot == null
                    ? RaftPosition.NOTHING
                    : new RaftPosition(term, snapshot.getTermIndex())));
  }

  /** Why this replica takes no part in the group yet, or should not serve; null if neither. */
  public @Nullable String obstacle() {
    String damage = machine.damage();
    return damage == null
        ? recovery.trouble()
        : "The files of the database replica %s are damaged (%s). Start it on an empty folder if the others are well, or else restore a backup"
            .formatted(server.getId(), damage);
  }

  /** Throws if the node has failed. Takes a snapshot, and so shortens the log, when one is due. */
  public void maintain() throws IOException {
    requireOwnMemory();
    Throwable failure = rollCallFailure != null ? rollCallFailure : machine.failure();
    if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
    DivisionInfo info = server.getDivision(GROUP).getInfo();
    if (!info.isAlive()) {
      throw new IOException("the Raft server has stopped");
    }
    requireRecordedElection(info);
    // It still votes and keeps the log, so that the group does not lose its margin.
    if (machine.damage() != null && System.nanoTime() - handOverDueNanos > 0) {
      handOverDueNanos = System.nanoTime() + DAMAGED_LEAD.toNanos();
      handOver();
    }
    segments.releaseDeleted();
    machine.tendFiles();
    if (isNewSnapshotWanted.getAndSet(false) && !machine.isSnapshotSound()) {
      replaceSnapshot();
    } else if (machine.hasPreparedSnapshot() || machine.isSnapshotDue(worstFollower(info))) {
      snapshot();
    }
  }

  /** A candidate that has failed to write its new term never stands again. */
  private void requireRecordedElection(DivisionInfo info) throws IOException {
    if (!info.isCandidate() || vote.hasTerm(info.getCurrentTerm())) {
      unrecordedChecks = 0;
    } else if (++unrecordedChecks > MOST_UNRECORDED_CHECKS) {
      throw new IOException("it could not record its election");
    }
  }

  /** A snapshot shares its files with the state, so a new one may have the same damage. */
  private void replaceSnapshot() throws IOException {
    snapshot();
    if (!machine.isSnapshotSound()) {
      LOG.error(
          "This replica's data is damaged. Once the others are well, start it on an empty folder");
      handOver();
    }
  }

  /** Passes the lead, if this replica has it, to the follower that it heard from last. */
  public void handOver() {

    try {
      Optional<ServerRpcProto> successor =
          followers().stream()
              .min(Comparator.comparingLong(ServerRpcProto::getLastRpcElapsedTimeMs));
      if (successor.isPresent()) {
        RaftPeerId id = RaftPeerId.valueOf(successor.get().getId().getId());
        server.transferLeadership(
            new TransferLeadershipRequest(
                client, server.getId(), GROUP, calls.incrementAndGet(), id, HAND_OVER_MILLIS));
      }
    } catch (IOException e) {
      LOG.info("Could not hand over the lead: {}", e.toString());
    }
  }

  /** What an operator should know about this replica's place in the group; null if all is well. */
  public @Nullable String trouble() throws IOException {
    String obstacle = obstacle();
    if (obstacle != null) {
      return obstacle;
    }
    if (server.getDivision(GROUP).getInfo().getLeaderId() == null) {
      return "The database has no leader. A majority of its replicas must be up and have caught"
          + " up, reach each other's Raft ports and accept each other's certificates";
    }
    List<String> silent =
        followers().stream()
            .filter(follower -> follower.getLastRpcElapsedTimeMs() > SILENT_MILLIS)
            .map(
                follower ->
                    follower.getId().getId().toStringUtf8()
                        + " at "
                        + follower.getId().getAddress())
            .toList();
    return silent.isEmpty() ? null : "No answer from the database replicas " + silent;
  }

  /** Empty unless this replica leads. */
  private List<ServerRpcProto> followers() throws IOException {
    return server
        .getDivision(GROUP)
        .getInfo()
        .getRoleInfoProto()
        .getLeaderInfo()
        .getFollowerInfoList();
  }

  private LogGrowth.Follower worstFollower(DivisionInfo info) throws IOException {
    long[] matched = info.getFollowerMatchIndices();
    List<ServerRpcProto> followers = followers();
    LogGrowth.Follower worst = LogGrowth.Follower.CURRENT;
    // Ratis lists both in one order. Their lengths differ only as the lead is won or lost.
    for (int i = 0; matched != null && i < Math.min(matched.length, followers.size()); i++) {
      if (matched[i] < info.getLastAppliedIndex() - RaftConfiguration.KEPT_ENTRIES) {
        if (followers.get(i).getLastRpcElapsedTimeMs() < ABSENT_MILLIS) {
          return LogGrowth.Follower.CATCHING_UP;
        }
        worst = LogGrowth.Follower.ABSENT;
      }
    }
    return worst;
  }

  /** If the replica is too busy to finish it, or is being sent one, it is left for later. */
  public void snapshot() throws IOException {
    if (!machine.prepareSnapshot()) {
      return;
    }
    segments.hold();
    try {
      server.snapshotManagement(
          SnapshotManagementRequest.newCreate(
              client, server.getId(), GROUP, calls.incrementAndGet(), SNAPSHOT_TIMEOUT_MILLIS, 1));
    } catch (TimeoutIOException e) {
      LOG.info("This replica is far behind in applying the log, so its snapshot waits");
      return;
    }
    machine.deleteOldSnapshots();
  }

  void checkpoint(Path target) throws IOException {
    machine.checkpoint(target);
  }

  /** Waits, so that nothing writes to the folder once it is closed. */
  private void endRollCall() {
    caller.interrupt();
    Uninterruptibles.joinUninterruptibly(caller);
  }

  @Override
  public void close() throws IOException {
    try (segments;
        rollCall) {
      abdicator.interrupt();
      endRollCall();
      server.close();
      if (machine.failure() == null && !mayHaveForgotten.getAsBoolean()) {
        recovery.witness();
        recovery.leave();
      } else if (machine.hasRefusedSnapshot()) {
        recovery.askForNewSnapshot();
      }
    } finally {
      machine.close();
    }
  }
}
