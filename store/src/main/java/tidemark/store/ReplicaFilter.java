package tidemark.store;

import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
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

/**
 * Lets in only what replicas send each other, which shuts Ratis's client and admin services, and
 * turns away replicas that have been cut off on purpose.
 *
 * <p>A reply to an append says how far the follower knows the log to be committed. That is lowered
 * to how far it has applied it, which Ratis has no other way to tell the leader.
 */
final class ReplicaFilter implements ServerInterceptor {
  private final Predicate<String> isCutOff;
  private final Newcomer newcomer;
  private final LongSupplier appliedIndex;

  ReplicaFilter(Predicate<String> isCutOff, Newcomer newcomer, LongSupplier appliedIndex) {
    this.appliedIndex = appliedIndex;
    this.isCutOff = isCutOff;
    this.newcomer = newcomer;
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    return new SimpleForwardingServerCallListener<>(
        next.startCall(reportingApplied(call), headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(Q message) {
        if (isRefused) {
          return;
        }
        RaftRpcRequestProto header = header(message);
        isRefused =
            header == null
                || isCutOff.test(header.getRequestorId().toStringUtf8())
                || !newcomer.admits(message);
        if (isRefused) {
          call.close(header == null ? Status.UNIMPLEMENTED : Status.UNAVAILABLE, new Metadata());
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

  private <Q, A> ServerCall<Q, A> reportingApplied(ServerCall<Q, A> call) {
    return new SimpleForwardingServerCall<>(call) {
      @Override
      @SuppressWarnings("unchecked") // The copy has the original's class.
      public void sendMessage(A message) {
        if (message instanceof AppendEntriesReplyProto reply) {
          long applied = Math.min(reply.getFollowerCommit(), appliedIndex.getAsLong());
          super.sendMessage((A) reply.toBuilder().setFollowerCommit(applied).build());
        } else {
          super.sendMessage(message);
        }
      }
    };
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
