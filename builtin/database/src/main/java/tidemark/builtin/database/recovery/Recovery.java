package tidemark.builtin.database.recovery;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.builtin.database.recovery.Question.Answer;
import tidemark.builtin.database.recovery.Question.Purpose;
import tidemark.builtin.database.recovery.Roll.Gap;
import tidemark.core.DurableFiles;
import tidemark.store.files.DataDirectory;
import tidemark.store.raftfiles.ClusterIdentity;
import tidemark.store.state.Milestone;

/**
 * Raft trusts a replica's disk to remember its votes and acknowledgements, but a replica that has
 * just started cannot tell its own disk from an older copy. So it takes no part until all the
 * others have said how far they have got. From then on it acts as if it had got that far too: it
 * follows no leader of an earlier term, and neither gives nor gets a vote in those terms or for a
 * shorter log.
 *
 * <p>After an orderly stop, one other replica's answer can be enough: see {@link Passes}.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** Puts a question to the replica that it names. */
  public interface Answerer {
    /** Blocks for a bounded time. */
    Answer ask(Question question) throws IOException;
  }

  private final DataDirectory directory;
  private final String self;
  private final List<String> members;
  private final Answerer others;

  private final OwnReplica replica;
  private final Sightings sightings;
  private final Passes passes = new Passes();

  /** The runs of the others that have started, and have not been heard to have caught up. */
  private final Map<String, UUID> starting = new HashMap<>();

  private final UUID run = UUID.randomUUID();
  private volatile ClusterIdentity identity;
  private boolean isJoining;
  private volatile @Nullable RaftPosition promised;
  private volatile String obstacle = "it has not yet heard from the other replicas";
  private volatile boolean isCaughtUp;
  private volatile long aboveTs;

  /** The members must be sorted. */
  public Recovery(
      DataDirectory directory,
      ClusterIdentity identity,
      String self,
      List<String> members,
      OwnReplica replica,
      Answerer others)
      throws IOException {
    this.directory = directory;
    this.identity = identity;
    this.self = self;
    this.members = members;
    this.others = others;
    this.replica = replica;
    sightings = new Sightings(directory);

    this.isJoining = directory.isJoining();
    if (members.size() == 1) {
      // It elects itself at once, and has nobody to ask.
      callRoll(RaftPosition.NOTHING);
    }
  }

  private synchronized Standing standing(RaftPosition reach) {
    return new Standing(
        identity,
        members,
        isJoining,
        reach,
        promised,
        replica.aboveTs(),
        replica.appliedIndex(),
        sightings.all(),
        replica.milestone(),
        replica.isServing());
  }

  public Answer answer(Question question, RaftPosition own) {
    boolean lacksMilestone = replica.lacks(question.milestone());
    boolean vouches = members.contains(question.from()) && hear(question);
    return new Answer(standing(own), vouches, lacksMilestone);
  }

  /** Says whether the asker's pass is good. */
  private synchronized boolean hear(Question question) {
    if (question.purpose() == Purpose.SIGHTING) {
      starting.remove(question.from());
    } else if (question.purpose() == Purpose.STARTING) {
      boolean isNews = !question.run().equals(starting.put(question.from(), question.run()));
      if (isNews && starting.keySet().containsAll(otherNames())) {
        replica.onOthersStarted();
      }
    }
    return passes.answer(question);
  }

  private Answer ask(String name, Purpose purpose) throws IOException {
    // Read only now, because mending the log withdraws the pass.
    UUID pass = Passes.read(directory);
    Milestone own = purpose == Purpose.STARTING ? replica.milestone() : Milestone.NONE;
    Answer answer = others.ask(new Question(self, name, run, pass, purpose, own));
    if (answer.standing().isServing()) {
      replica.onServing(name);
    }
    return answer;
  }

  /** Tells the others that the snapshot which one of them has sent cannot be read. */
  public void askForNewSnapshot() {
    for (String name : otherNames()) {
      try {
        ask(name, Purpose.SNAPSHOT);
      } catch (IOException e) {
        LOG.debug("Could not ask {} for a new snapshot", name, e);
      }
    }
  }

  /** Asks the others where they stand. It is to be repeated until {@link #isCaughtUp}. */
  public void callRoll(RaftPosition own) throws IOException {
    SortedMap<String, Standing> present = new TreeMap<>();
    SortedMap<String, String> absent = new TreeMap<>();
    List<Gap> gaps = new ArrayList<>();
    boolean isStarting = promised == null;
    for (String name : otherNames()) {
      try {
        Answer answer = ask(name, isStarting ? Purpose.STARTING : Purpose.STANDING);
        present.put(name, answer.standing());
        if (answer.lacksMilestone()) {
          gaps.add(new Gap(name, self));
        }
        if (isStarting && replica.lacks(answer.standing().milestone())) {
          gaps.add(new Gap(self, name));
        }

        if (answer.vouches()) {
          limit(answer.standing().reach());
        }
      } catch (IOException e) {
        absent.put(name, String.valueOf(e.getMessage()));
      }
    }
    present.put(self, standing(own));
    conclude(new Roll(self, present, absent, gaps));
  }

  private synchronized void conclude(Roll roll) throws IOException {
    String found = roll.obstacle();
    if (found == null) {
      found = settle(roll);
    }
    if (found == null) {
      aboveTs = roll.aboveTs();
      limit(roll.othersReach());
    } else if (promised == null && !found.equals(obstacle)) {
      obstacle = found;
      LOG.info(trouble());
    }
  }

  /**
   * Each bound is enough alone, so the least counts. An earlier one may name an entry that was
   * never stored, and a later one moves ahead while others commit.
   */
  private synchronized void limit(RaftPosition bound) {
    RaftPosition earlier = promised;
    promised = earlier == null ? bound : earlier.min(bound);
  }

  /** Notes how far the others have got, so that it can tell if they both go back. */
  public void witness() {

    for (String name : isCaughtUp ? otherNames() : List.<String>of()) {
      try {
        Standing other = ask(name, Purpose.SIGHTING).standing();
        if (Objects.equals(other.identity().cluster(), identity.cluster())) {
          sightings.note(name, other.appliedIndex());
        }
      } catch (IOException e) {
        LOG.debug("Could not ask {} how far it has got", name, e);
      }
    }
    sightings.save();
  }

  /** Leaves a pass with one other replica, if it can. Its Raft server must have stopped. */
  public void leave() {
    for (String name : isCaughtUp ? otherNames() : List.<String>of()) {
      // A new one for each, since one that seems to have failed may have got it.
      String text = UUID.randomUUID() + "\n";
      try {
        Question leaving =
            new Question(self, name, run, Passes.of(text), Purpose.LEAVING, Milestone.NONE);
        // One that waits may have been started wrongly, and its word would then count for nothing.
        if (others.ask(leaving).standing().promised() != null) {
          DurableFiles.replace(directory.pass(), text);
          return;
        }
      } catch (IOException e) {
        LOG.debug("Could not leave a pass with {}", name, e);
      }
    }
  }

  private List<String> otherNames() {
    return members.stream().filter(name -> !name.equals(self)).toList();
  }

  /** Records the cluster's id. Gives what is still missing before all have done so. */
  private @Nullable String settle(Roll roll) throws IOException {
    if (roll.isNew()) {
      endJoining();
    }
    if (identity.cluster() == null && (roll.cluster().isPresent() || self.equals(members.get(0)))) {
      ClusterIdentity agreed =
          new ClusterIdentity(roll.origin(), roll.cluster().orElseGet(UUID::randomUUID), members);
      agreed.write(directory);
      identity = agreed;
      LOG.info("This replica belongs to the cluster {}", agreed.cluster());
    }
    List<String> unsettled = roll.unsettled().stream().filter(name -> !name.equals(self)).toList();
    return unsettled.isEmpty()
        ? null
        : "%s must first hear from every other replica".formatted(String.join(", ", unsettled));
  }

  /** Why this replica takes no part, in words for an operator; null if it does. */
  public @Nullable String trouble() {
    return promised != null ? null : "The database replica %s waits: %s".formatted(self, obstacle);
  }

  /** Whether a Raft message from this replica may be let in. For a vote, it blocks. */
  public boolean admits(String sender, Object message) {
    RaftPosition bound = promised;
    if (bound == null || !members.contains(sender)) {
      return false;
    }
    return switch (message) {
      case AppendEntriesRequestProto append -> append.getLeaderTerm() >= bound.term();
      case InstallSnapshotRequestProto snapshot -> snapshot.getLeaderTerm() >= bound.term();
      case RequestVoteRequestProto vote -> keeps(bound, vote) && mayStand(sender, vote);
      default -> true;
    };
  }

  /** A candidate votes for itself, and Ratis has no sure way to stop it. So its voters check. */
  private boolean mayStand(String name, RequestVoteRequestProto vote) {
    try {
      Standing candidate = ask(name, Purpose.STANDING).standing();
      return Objects.equals(candidate.identity().cluster(), identity.cluster())
          && candidate.promised() != null
          && keeps(candidate.promised(), vote);
    } catch (IOException e) {
      return false;
    }
  }

  /** A pre-vote binds nobody, and its reply is how a candidate learns of a later term. */
  private static boolean keeps(RaftPosition promised, RequestVoteRequestProto vote) {
    return (vote.getPreVote() || vote.getCandidateTerm() > promised.term())
        && promised.isCoveredBy(TermIndex.valueOf(vote.getCandidateLastEntry()));
  }

  /** Says whether, with this committed entry, it again holds all that it can have acknowledged. */
  public synchronized boolean catchesUpAt(TermIndex entry) {
    RaftPosition bound = promised;
    if (bound != null && bound.isCoveredBy(entry)) {
      try {
        endJoining();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      isCaughtUp = true;
    }
    return isCaughtUp;
  }

  /** Above which any replica's restore has asked the new history to start. */
  public long aboveTs() {
    return aboveTs;
  }

  public boolean isCaughtUp() {
    return isCaughtUp;
  }

  private void endJoining() throws IOException {
    if (isJoining) {
      directory.endJoining();
      isJoining = false;
    }
  }
}
