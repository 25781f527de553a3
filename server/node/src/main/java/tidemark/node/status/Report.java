package tidemark.node.status;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.net.Peer;
import tidemark.postgres.admin.StandbyRisk;
import tidemark.postgres.mirror.MirrorStatus;

/** A node's last second. {@link NodeState} says what its parts mean. */
record Report(
    Peer node,
    boolean isReplica,
    boolean hasDuty,
    NodeState.State state,
    @Nullable String obstacle,
    @Nullable String refusal,
    List<Long> partitionLagMillis,
    @Nullable Integer warmPercent,
    @Nullable DiskState disk,
    Traffic perSecond,
    @Nullable ForwardedRequests forwardedRequests,
    List<QueryReport> queries,
    boolean omitsQueries,
    @Nullable MirrorStatus postgres,
    List<StandbyRisk> standbyRisks,
    List<Notice> notices,
    @Nullable String standbyObstacle,
    long standbyDelayMillis,
    boolean lacksUdp,
    boolean hasExpiredCertificate,
    boolean waitsForLogins) {

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  byte[] encode() {
    ByteWriter out = new ByteWriter();
    node.writeTo(out);
    out.bool(isReplica).bool(hasDuty).int8(state.ordinal());
    optional(out, obstacle, (text, to) -> to.string(text));
    optional(out, refusal, (text, to) -> to.string(text));
    out.list(partitionLagMillis, (lag, to) -> to.varLong(lag));
    optional(out, warmPercent, (percent, to) -> to.varLong(percent));
    optional(out, disk, DiskState::writeTo);
    perSecond.writeTo(out);
    optional(out, forwardedRequests, ForwardedRequests::writeTo);
    out.list(queries, QueryReport::writeTo).bool(omitsQueries);
    optional(out, postgres, MirrorStatus::writeTo);
    out.list(standbyRisks, StandbyRisk::writeTo).list(notices, Notice::writeTo);
    optional(out, standbyObstacle, (text, to) -> to.string(text));
    out.varLong(standbyDelayMillis);
    return out.bool(lacksUdp).bool(hasExpiredCertificate).bool(waitsForLogins).toBytes();
  }

  static Report decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Report(
        Peer.readFrom(in),
        in.bool(),
        in.bool(),
        in.oneOf(NodeState.State.values()),
        optional(in, ByteReader::string),
        optional(in, ByteReader::string),
        in.list(ByteReader::varLong),
        optional(in, ByteReader::varInt),
        optional(in, DiskState::readFrom),
        Traffic.readFrom(in),
        optional(in, ForwardedRequests::readFrom),
        in.list(QueryReport::readFrom),
        in.bool(),
        optional(in, MirrorStatus::readFrom),
        in.list(StandbyRisk::readFrom),
        in.list(Notice::readFrom),
        optional(in, ByteReader::string),
        in.varLong(),
        in.bool(),
        in.bool(),
        in.bool());
  }

  static <T> void optional(ByteWriter out, @Nullable T value, BiConsumer<T, ByteWriter> write) {
    out.bool(value != null);
    if (value != null) {
      write.accept(value, out);
    }
  }

  static <T> @Nullable T optional(ByteReader in, Function<ByteReader, T> read) {
    return in.bool() ? read.apply(in) : null;
  }
}
