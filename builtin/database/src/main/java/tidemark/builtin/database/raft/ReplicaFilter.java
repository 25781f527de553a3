package tidemark.builtin.database.raft;

import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.recovery.Question;

/**
 * Lets in only what replicas send each other, which shuts Ratis's client and admin services, and
 * turns away replicas that have been cut off on purpose, and whatever {@code Recovery} forbids.
 *
 * <p>A reply to an append says how far the follower knows the log to be committed. That is lowered
 * to how far it has applied it, which Ratis has no other way to tell the leader.
 *
 * <p>Ratis discounts a vote that reports an empty log, so a seed could never be elected by empty
 * replicas. The report is removed, since {@code Recovery} knows when such a vote is safe.
 */
final class ReplicaFilter implements ServerInterceptor {
  private final Predicate<String> isCutOff;
  private final BiPredicate<String, Object> admits;
  private final LongSupplier appliedIndex;

  ReplicaFilter(
      Predicate<String> isCutOff, BiPredicate<String, Object> admits, LongSupplier appliedIndex) {
    this.appliedIndex = appliedIndex;
    this.isCutOff = isCutOff;
    this.admits = admits;
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    return new SimpleForwardingServerCallListener<>(
        next.startCall(amendingReplies(call), headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(Q message) {
        if (isRefused) {
          return;
        }
        Status verdict = judge(message);
        isRefused = !verdict.isOk();
        if (isRefused) {
          call.close(verdict, new Metadata());
        } else {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }
    };
  }

  private <Q, A> ServerCall<Q, A> amendingReplies(ServerCall<Q, A> call) {
    return new SimpleForwardingServerCall<>(call) {
      @Override
      @SuppressWarnings("unchecked") // The copy has the original's class.
      public void sendMessage(A message) {
        if (message instanceof AppendEntriesReplyProto reply) {
          long applied = Math.min(reply.getFollowerCommit(), appliedIndex.getAsLong());
          super.sendMessage((A) reply.toBuilder().setFollowerCommit(applied).build());
        } else if (message instanceof RequestVoteReplyProto reply) {
          super.sendMessage((A) reply.toBuilder().clearLastEntry().build());
        } else {
          super.sendMessage(message);
        }
      }
    };
  }

  private Status judge(Object message) {
    if (message instanceof Question question) {
      return isCutOff.test(question.from()) ? Status.UNAVAILABLE : Status.OK;
    }
    RaftRpcRequestProto header = header(message);
    if (header == null) {
      return Status.UNIMPLEMENTED;
    }
    String sender = header.getRequestorId().toStringUtf8();
    return isCutOff.test(sender) || !admits.test(sender, message) ? Status.UNAVAILABLE : Status.OK;
  }

  private static @Nullable RaftRpcRequestProto header(Object message) {
    return switch (message) {
      case AppendEntriesRequestProto append -> append.getServerRequest();
      case RequestVoteRequestProto vote -> vote.getServerRequest();
      case InstallSnapshotRequestProto snapshot -> snapshot.getServerRequest();
      case StartLeaderElectionRequestProto handOver -> handOver.getServerRequest();
      default -> null;
    };
  }
}
