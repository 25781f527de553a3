package tidemark.node;

import java.net.InetAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.net.Peer;
import tidemark.postgres.connect.ClusterName;

/**
 * What every node is told.
 *
 * @param bind the local address on which all of its ports listen
 * @param httpNames the host names to which the HTTP port answers without TLS
 * @param replicas the home nodes, at the addresses by which this node reaches them. In what a node
 *     is started with, some may be {@link Peer#unnamed}.
 * @param secrets null to run without TLS and passwords
 * @param auditedShare of its own answers, how many it compares with PostgreSQL's
 */
public record NodeSettings(
    Peer self,
    ClusterName cluster,
    InetAddress bind,
    int nodePort,
    int sqlPort,
    int httpPort,
    List<String> httpNames,
    List<Peer> replicas,
    long memoryBytes,
    @Nullable Secrets secrets,
    double auditedShare) {
  NodeSettings withReplicas(List<Peer> found) {
    return new NodeSettings(
        self,
        cluster,
        bind,
        nodePort,
        sqlPort,
        httpPort,
        httpNames,
        found,
        memoryBytes,
        secrets,
        auditedShare);
  }
}
