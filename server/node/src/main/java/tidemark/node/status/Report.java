package tidemark.node.status;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;
import tidemark.net.Peer;
import tidemark.postgres.admin.StandbyRisk;
import tidemark.postgres.mirror.MirrorStatus;
import tidemark.session.queries.Figures;
import tidemark.session.queries.RefusedSaves;
import tidemark.session.queries.Waits;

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
    Waits waits,
    RefusedSaves.Recent refusedSaves,
    @Nullable MirrorStatus postgres,
    List<StandbyRisk> standbyRisks,
    List<Notice> notices,
    List<Event> events,
    @Nullable String standbyObstacle,
    long standbyDelayMillis,
    boolean lacksUdp,
    boolean hasExpiredCertificate,
    boolean waitsForLogins) {

  /** Each shape's figures on all of these nodes, the busiest first. */
  static List<Figures> mergedFigures(Collection<Report> nodes) {
    List<Figures> all =
        nodes.stream().flatMap(node -> node.queries.stream()).map(QueryReport::figures).toList();
    return Figures.merge(all, all.size());
  }

  boolean mayOmit(String shape) {
    return omitsQueries && queries.stream().noneMatch(each -> each.figures().query().equals(shape));
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  byte[] encode() {
    ByteWriter out = new ByteWriter();
    node.writeTo(out);
    out.bool(isReplica).bool(hasDuty).int8(state.ordinal());
    optional(out, obstacle, (text, to) -> to.string(text));
    optional(out, refusal, (text, to) -> to.string(text));
    writeLags(out);
    optional(out, warmPercent, (percent, to) -> to.varLong(percent));
    optional(out, disk, DiskState::writeTo);
    perSecond.writeTo(out);
    optional(out, forwardedRequests, ForwardedRequests::writeTo);
    out.list(queries, QueryReport::writeTo).bool(omitsQueries);
    waits.writeTo(out);
    refusedSaves.writeTo(out);
    optional(out, postgres, MirrorStatus::writeTo);
    out.list(standbyRisks, StandbyRisk::writeTo).list(notices, Notice::writeTo);
    out.list(events, Event::writeTo);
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
        readLags(in),
        optional(in, ByteReader::varInt),
        optional(in, DiskState::readFrom),
        Traffic.readFrom(in),
        optional(in, ForwardedRequests::readFrom),
        in.list(QueryReport::readFrom),
        in.bool(),
        Waits.readFrom(in),
        RefusedSaves.Recent.readFrom(in),
        optional(in, MirrorStatus::readFrom),
        in.list(StandbyRisk::readFrom),
        in.list(Notice::readFrom),
        in.list(Event::readFrom),
        optional(in, ByteReader::string),
        in.varLong(),
        in.bool(),
        in.bool(),
        in.bool());
  }

  /** Most partitions lag alike, so each run of equal figures is written once, with its length. */
  private void writeLags(ByteWriter out) {
    for (int start = 0, end = 0; start < partitionLagMillis.size(); start = end) {
      long lag = partitionLagMillis.get(start);
      while (end < partitionLagMillis.size() && partitionLagMillis.get(end) == lag) {
        end++;
      }
      out.int8(end - start).varLong(lag);
    }
    out.int8(0);
  }

  private static List<Long> readLags(ByteReader in) {
    List<Long> lags = new ArrayList<>();
    for (int length; (length = in.int8()) > 0; ) {
      lags.addAll(Collections.nCopies(length, in.varLong()));
      if (lags.size() > Keys.PARTITIONS) {
        throw ByteReader.malformed();
      }
    }
    return lags;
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
