package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewcomerTest {
  @TempDir Path root;
  private final List<Boolean> candidacy = new ArrayList<>();

  private Newcomer start() throws IOException {
    return new Newcomer(DataDirectory.open(root), candidacy::add);
  }

  private static RequestVoteRequestProto voteFor(long term, long index) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(term).setIndex(index))
        .build();
  }

  @Test
  void neitherVotesNorStandsUntilItHasAllThatWasCommitted() throws IOException {
    Newcomer newcomer = start();
    assertFalse(newcomer.admits(voteFor(3, 40)));
    assertTrue(
        newcomer.admits(AppendEntriesRequestProto.newBuilder().setLeaderCommit(100).build()));
    newcomer.onApplied(99);
    assertEquals(List.of(false), candidacy);
    assertFalse(newcomer.admits(voteFor(3, 40)) || newcomer.admits(voteFor(0, 0)));
    assertFalse(start().admits(voteFor(3, 40)));
    newcomer.onApplied(100);
    assertEquals(List.of(false, true), candidacy);
    assertTrue(newcomer.admits(voteFor(3, 40)) && start().admits(voteFor(3, 40)));
  }

  @Test
  void aFounderVotesFromTheStart() throws IOException {
    assertTrue(start().admits(voteFor(0, 0)));
    assertTrue(start().admits(voteFor(1, 0)));
  }
}
