package tidemark.builtin.database.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.builtin.database.recovery.Question.Answer;
import tidemark.store.files.Backups;
import tidemark.store.files.DataDirectory;
import tidemark.store.raftfiles.ClusterIdentity;
import tidemark.store.state.Milestone;

/** The rules by which the replica b takes part, given what a and c say. */
class RecoveryTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final ClusterIdentity OURS =
      new ClusterIdentity(ClusterIdentity.EMPTY, new UUID(1, 1), NAMES);
  private static final ClusterIdentity NONE = ClusterIdentity.unsettled(ClusterIdentity.EMPTY);
  private static final Standing BLANK = standing(NONE, NAMES, true, RaftPosition.NOTHING, null);

  @TempDir Path root;
  private final Map<String, Standing> others = new HashMap<>();
  private final Map<String, Passes> passes = new HashMap<>();

  private Recovery start(ClusterIdentity identity) throws IOException {
    DataDirectory directory = DataDirectory.open(root);
    Files.createDirectories(directory.raft());
    if (identity.cluster() != null && directory.isJoining()) {
      directory.endJoining();
    }
    return new Recovery(directory, identity, "b", NAMES, new Idle(), this::ask);
  }

  private static final class Idle implements OwnReplica {
    @Override
    public long aboveTs() {
      return 0;
    }

    @Override
    public long appliedIndex() {
      return 0;
    }

    @Override
    public Milestone milestone() {
      return Milestone.NONE;
    }

    @Override
    public boolean lacks(Milestone milestone) {
      return false;
    }

    @Override
    public boolean isServing() {
      return false;
    }

    @Override
    public void onServing(String other) {}

    @Override
    public void onOthersStarted() {}
  }

  private Answer ask(Question sent) throws IOException {
    Question question = Question.decode(sent.encode());
    if (!others.containsKey(question.to())) {
      throw new IOException("down");
    }
    boolean vouches = passes.computeIfAbsent(question.to(), _ -> new Passes()).answer(question);
    return Answer.decode(new Answer(others.get(question.to()), vouches, false).encode());
  }

  private static RaftPosition reach(long term, long lastTerm, long lastIndex) {
    return new RaftPosition(term, TermIndex.valueOf(lastTerm, lastIndex));
  }

  private static Standing standing(
      ClusterIdentity identity,
      List<String> listed,
      boolean isJoining,
      RaftPosition reach,
      RaftPosition promised) {
    return new Standing(
        identity,
        listed,
        isJoining,
        reach,
        promised,
        0,
        reach.last().getIndex(),
        Map.of(),
        Milestone.NONE,
        false);
  }

  private static Standing running(RaftPosition reach) {
    return standing(OURS, NAMES, false, reach, RaftPosition.NOTHING);
  }

  private static RequestVoteRequestProto vote(long term, long lastTerm, long lastIndex) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateTerm(term)
        .setCandidateLastEntry(TermIndex.valueOf(lastTerm, lastIndex).toProto())
        .build();
  }

  private static AppendEntriesRequestProto append(long term) {
    return AppendEntriesRequestProto.newBuilder().setLeaderTerm(term).build();
  }

  private static void assertWaits(Recovery recovery, String reason) {
    assertTrue(String.valueOf(recovery.trouble()).contains(reason), recovery.trouble());
    assertFalse(recovery.admits("a", append(99)) || recovery.admits("a", vote(99, 98, 9_999)));
  }

  @Test
  void takesNoPartUntilBothOthersHaveAnswered() throws IOException {
    Recovery b = start(OURS);
    others.put("a", running(reach(2, 2, 50)));
    b.callRoll(reach(2, 2, 50));
    assertWaits(b, "no answer from c (down)");
    others.put("c", running(reach(2, 2, 50)));
    b.callRoll(reach(2, 2, 50));
    assertNull(b.trouble());
    assertTrue(b.admits("a", append(2)));
    assertFalse(b.admits("stranger", append(2)));
  }

  @Test
  void aForgottenAcknowledgementStillBarsACandidateThatLacksTheEntry() throws IOException {
    Recovery b = start(OURS);
    others.putAll(Map.of("a", running(reach(2, 2, 90)), "c", running(reach(2, 2, 60))));
    b.callRoll(reach(2, 2, 50));
    assertFalse(b.admits("c", vote(3, 2, 60)));
    assertTrue(b.admits("a", vote(3, 2, 90)));
    assertFalse(b.catchesUpAt(TermIndex.valueOf(2, 89)));
    assertTrue(b.catchesUpAt(TermIndex.valueOf(2, 90)));
  }

  @Test
  void aForgottenVoteIsNeitherGivenAgainNorBrokenByFollowingAnOlderLeader() throws IOException {
    Recovery b = start(OURS);
    others.putAll(Map.of("a", running(reach(4, 4, 50)), "c", running(reach(5, 4, 50))));
    b.callRoll(reach(4, 4, 50));
    assertFalse(b.admits("a", vote(5, 4, 50)));
    assertFalse(b.admits("a", append(4)));
    assertFalse(b.admits("a", InstallSnapshotRequestProto.newBuilder().setLeaderTerm(4).build()));
    assertTrue(b.admits("c", append(5)) && b.admits("a", vote(6, 4, 50)));
    assertTrue(b.admits("a", vote(4, 4, 50).toBuilder().setPreVote(true).build()));
  }

  @Test
  void aCandidateIsHeldToWhatItMayHaveForgotten() throws IOException {
    Recovery b = start(OURS);
    others.putAll(Map.of("a", running(reach(2, 2, 50)), "c", running(reach(2, 2, 50))));
    b.callRoll(reach(2, 2, 50));
    others.put("c", standing(OURS, NAMES, false, reach(2, 2, 60), null));
    assertFalse(b.admits("c", vote(3, 2, 60)));
    others.put("c", standing(OURS, NAMES, false, reach(2, 2, 60), reach(3, 2, 90)));
    assertFalse(b.admits("c", vote(4, 2, 60)) || b.admits("c", vote(3, 2, 90)));
    assertTrue(b.admits("c", vote(4, 2, 90)));
  }

  @Test
  void anEntryThatNobodyStoredDoesNotBlockElectionsForEver() throws IOException {
    Recovery b = start(OURS);
    others.putAll(Map.of("a", running(reach(2, 2, 51)), "c", running(reach(2, 2, 50))));
    b.callRoll(reach(2, 2, 50));
    assertFalse(b.admits("c", vote(3, 2, 50)));
    others.put("a", running(reach(2, 2, 50)));
    b.callRoll(reach(2, 2, 50));
    others.put("a", running(reach(2, 2, 70)));
    b.callRoll(reach(2, 2, 50));
    assertTrue(b.admits("c", vote(3, 2, 50)));
  }

  @Test
  void aPassIsGoodForOneStartAndOnlyFromAReplicaThatHadCaughtUp() throws IOException {
    RaftPosition reach = reach(2, 2, 50);
    others.putAll(Map.of("a", running(reach), "c", running(reach)));
    Recovery first = start(OURS);
    first.callRoll(reach);
    first.leave();
    assertFalse(Files.exists(new DataDirectory(root).pass()));
    assertTrue(first.catchesUpAt(reach.last()));
    first.leave();

    others.remove("c");
    Recovery second = start(OURS);
    second.callRoll(reach);
    assertNull(second.trouble());

    // The same folder again, as a copy would be.
    Recovery third = start(OURS);
    third.callRoll(reach);
    assertWaits(third, "no answer from c");
    others.put("c", others.remove("a"));
    third.callRoll(reach);
    assertWaits(third, "no answer from a");
  }

  @Test
  void anEmptyDiskCountsAsLostUntilItHasCaughtUp() throws IOException {
    Recovery b = start(NONE);
    others.put("a", running(reach(2, 2, 90)));
    others.put("c", standing(OURS, NAMES, true, reach(2, 2, 10), null));
    b.callRoll(RaftPosition.NOTHING);
    assertWaits(b, "b, c have lost their data");
    others.put("c", running(reach(2, 2, 90)));
    b.callRoll(RaftPosition.NOTHING);
    assertEquals(OURS, ClusterIdentity.read(new DataDirectory(root)));
    assertTrue(DataDirectory.open(root).isJoining());
    assertTrue(b.catchesUpAt(TermIndex.valueOf(2, 90)));
    assertFalse(DataDirectory.open(root).isJoining());
  }

  @Test
  void foundersGoOnOnlyWhenAllHaveRecordedTheId() throws IOException {
    Recovery b = start(NONE);
    others.putAll(
        Map.of("a", standing(OURS, NAMES, false, RaftPosition.NOTHING, null), "c", BLANK));
    b.callRoll(RaftPosition.NOTHING);
    assertNotNull(ClusterIdentity.read(new DataDirectory(root)));
    assertWaits(b, "c must first hear");
    others.put("c", running(RaftPosition.NOTHING));
    b.callRoll(RaftPosition.NOTHING);
    assertTrue(b.admits("c", vote(1, 0, 0)));
  }

  @Test
  void foundersThatHaveLostTheirSeedFoundNothing() throws IOException {
    Recovery b = start(NONE);
    ClusterIdentity seeded =
        new ClusterIdentity(ClusterIdentity.ofSeed("x").origin(), new UUID(1, 1), NAMES);
    Standing empty = standing(seeded, NAMES, false, RaftPosition.NOTHING, null);
    others.putAll(Map.of("a", empty, "c", empty));
    b.callRoll(RaftPosition.NOTHING);
    assertWaits(b, "no replica holds the data");
  }

  @Test
  void seedsFromDifferentBackupsAndDifferentListsAreRefused() throws IOException {
    Recovery b = start(ClusterIdentity.ofSeed("monday"));
    RaftPosition seed = new RaftPosition(0, Backups.RESTORED);
    others.put("a", standing(ClusterIdentity.ofSeed("tuesday"), NAMES, false, seed, null));
    others.put("c", BLANK);
    b.callRoll(seed);
    assertWaits(b, "different databases");
    others.put("a", standing(NONE, List.of("a", "b"), true, RaftPosition.NOTHING, null));
    b.callRoll(seed);
    assertWaits(b, "differs from the list on a");
  }
}
