package tidemark.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Keeps a replica that started on an empty disk out of elections until it has caught up. It may
 * have lost entries that it once acknowledged, and with a stale replica it could elect a leader
 * that lacks them. Ratis discounts its vote only while its log is wholly empty.
 *
 * <p>The founders of a cluster are exempt. They know themselves by an election among empty logs.
 */
final class Newcomer {
  private final DataDirectory directory;
  private final Consumer<Boolean> allowCandidacy;
  private volatile boolean isJoining;

  /** What was committed when it first heard from a leader; -1 until then. */
  private long targetIndex = -1;

  private boolean isBarred;

  Newcomer(DataDirectory directory, Consumer<Boolean> allowCandidacy) {
    this.directory = directory;
    this.allowCandidacy = allowCandidacy;
    this.isJoining = directory.isJoining();
  }

  /** Whether a message from another replica may be let in. */
  boolean admits(Object message) {
    return !isJoining || admitsWhileJoining(message);
  }

  private synchronized boolean admitsWhileJoining(Object message) {
    switch (message) {
      case RequestVoteRequestProto vote -> {
        if (vote.getCandidateLastEntry().getIndex() <= 0
            && vote.getCandidateLastEntry().getTerm() == 0
            && !isBarred) {
          join();
        }
        return !isJoining;
      }
      case AppendEntriesRequestProto append -> {
        bar();
        if (targetIndex < 0) {
          targetIndex = append.getLeaderCommit();
        }
      }
      case InstallSnapshotRequestProto _ -> bar();
      default -> {
        return false;
      }
    }
    return true;
  }

  /** It has, or is about to have, some of the log. */
  synchronized void bar() {
    if (isJoining && !isBarred) {
      allowCandidacy.accept(false);
      isBarred = true;
    }
  }

  /** It has applied an entry of the present leader's. */
  void onApplied(long index) {
    if (isJoining) {
      synchronized (this) {
        if (targetIndex >= 0 && index >= targetIndex) {
          join();
        }
      }
    }
  }

  synchronized void join() {
    if (isJoining) {
      try {
        directory.endJoining();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      isJoining = false;
      if (isBarred) {
        allowCandidacy.accept(true);
      }
    }
  }
}
