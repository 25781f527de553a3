package tidemark.builtin.database.raft;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallExecutorSupplier;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.util.NetUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import tidemark.store.files.DataDirectory;
import tidemark.store.raftfiles.Seeds;

/** How Ratis is set up, where that differs from its defaults. */
final class RaftConfiguration {
  /** How many of the newest entries a snapshot leaves in the log. */
  static final int KEPT_ENTRIES = 64;

  private RaftConfiguration() {}

  static RaftProperties properties(StoreSettings settings, DataDirectory directory) {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.raft().toFile()));
    InetSocketAddress address = NetUtils.createSocketAddr(settings.address());
    GrpcConfigKeys.Server.setHost(properties, settings.bind().getHostAddress());
    GrpcConfigKeys.Server.setPort(properties, address.getPort());

    GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("16MB"));

    // A follower notices a silent leader after one to two of these.
    Rpc.setTimeoutMin(properties, millis(300));
    Rpc.setTimeoutMax(properties, millis(450));
    if (settings.members().size() == 1) {
      Rpc.setFirstElectionTimeoutMin(properties, millis(1));
      Rpc.setFirstElectionTimeoutMax(properties, millis(2));
    }
    // A leader steps down after a pause this long. One that is alone cannot have been replaced.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, millis(settings.members().size() == 1 ? Integer.MAX_VALUE : 1_000));
    Log.Appender.setRetryPolicy(properties, "10ms,10, 200ms," + Integer.MAX_VALUE / 2);
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);

    Log.Appender.setBufferByteLimit(properties, Seeds.MAX_ENTRY);

    Log.setWriteBufferSize(properties, SizeInBytes.valueOf("32MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    // A commit waits while the next stretch of the file is filled and synced, on every replica at
    // the same entry. The default of 4 MB takes over 10 ms.
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
    if (settings.hasOnlyCopy()) {
      Log.setForceSyncNum(properties, 1);
    }
    // These entries would double the syncs and the messages. Recovery does what they guard.
    Log.setLogMetadataEnabled(properties, false);
    // Or else a follower starts on an entry only when the one before it is on disk.
    Log.setAppendEntriesComposeEnabled(properties, false);
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1GB"));
    // Nothing is retried at this level, so there is nothing for Ratis to remember.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1_000));

    // Having offered a snapshot to a replica that is down, the leader says nothing more to it for
    // the product of the last two: 24 s by default.
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("4MB"));
    GrpcConfigKeys.Server.setInstallSnapshotRequestElementLimit(properties, 2);
    GrpcConfigKeys.Server.setInstallSnapshotRequestTimeout(properties, millis(1_500));

    // A replica that is down must not keep the others' logs growing.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, KEPT_ENTRIES);
    Log.setPurgeGap(properties, 1);
    return properties;
  }

  static Parameters parameters(
      StoreSettings settings, ReplicaFilter filter, ServerServiceDefinition rollCall) {
    Parameters parameters = new Parameters();
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (server, _) ->
            server.addService(rollCall).intercept(filter).callExecutor(new AppendsInPlace()));
    StoreSettings.Tls tls = settings.tls();
    if (tls != null) {
      RaftTls guard = new RaftTls(tls, settings.members());
      GrpcConfigKeys.TLS.setConf(parameters, guard.config());
      GrpcServices.Customizer inner = GrpcConfigKeys.Server.servicesCustomizer(parameters);
      // The interceptor that is added last sees a call first.
      GrpcConfigKeys.Server.setServicesCustomizer(
          parameters, (server, types) -> inner.customize(server, types).intercept(guard));
    }
    return parameters;
  }

  /** An append only queues its entries, so it need not leave the socket's thread. */
  private static final class AppendsInPlace implements ServerCallExecutorSupplier {
    @Override
    public <Q, A> @Nullable Executor getExecutor(ServerCall<Q, A> call, Metadata headers) {
      String append = RaftServerProtocolServiceGrpc.getAppendEntriesMethod().getFullMethodName();
      return call.getMethodDescriptor().getFullMethodName().equals(append) ? Runnable::run : null;
    }
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
