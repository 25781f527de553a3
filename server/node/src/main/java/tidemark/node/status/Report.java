package tidemark.node.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.net.Peer;
import tidemark.postgres.mirror.MirrorStatus;

/** A node's last second. */
record Report(
    Peer node,
    boolean isReplica,
    boolean hasDuty,
    boolean isReady,
    List<Long> partitionLagMillis,
    int warmPercent,
    long diskBytes,
    Traffic perSecond,
    List<QueryLoad> queries,
    @Nullable MirrorStatus postgres) {

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    node.writeTo(out);
    out.bool(isReplica).bool(hasDuty).bool(isReady);
    out.list(partitionLagMillis, (lag, to) -> to.varLong(lag));
    perSecond.writeTo(out.varLong(warmPercent).varLong(diskBytes));
    out.list(queries, QueryLoad::writeTo).bool(postgres != null);
    if (postgres != null) {
      postgres.writeTo(out);
    }
    return out.toBytes();
  }

  static Report decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Report(
        Peer.readFrom(in),
        in.bool(),
        in.bool(),
        in.bool(),
        in.list(ByteReader::varLong),
        in.varInt(),
        in.varLong(),
        Traffic.readFrom(in),
        in.list(QueryLoad::readFrom),
        in.bool() ? MirrorStatus.readFrom(in) : null);
  }
}
