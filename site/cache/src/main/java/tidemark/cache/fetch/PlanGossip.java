package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.cache.placement.Neighbours;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.origin.History;
import tidemark.origin.Layout;
import tidemark.protocol.BusyIndex;

/**
 * Now and then asks a neighbour which indexes are being read. A node that has just joined thus
 * starts to fetch its share before any read reaches it. One node of each site also tells home, and
 * every node starts with what home has heard.
 */
final class PlanGossip {
  private static final long PERIOD_NANOS = Scheduler.SECONDS;
  private static final long HOME_PERIOD_NANOS = 10 * Scheduler.SECONDS;
  private static final long MAX_LAYOUT_BYTES = 4 << 20;

  /**
   * What one node knows of an index.
   *
   * @param layout null if the asker has one
   */
  record Rumour(int indexId, long uses, double heat, @Nullable Layout layout) {
    void writeTo(ByteWriter out) {
      out.varLong(indexId).varLong(uses).int64(Double.doubleToLongBits(heat)).bool(layout != null);
      if (layout != null) {
        layout.writeTo(out);
      }
    }

    static Rumour readFrom(ByteReader in) {
      return new Rumour(
          in.varInt(),
          in.varLong(),
          Double.longBitsToDouble(in.int64()),
          in.bool() ? Layout.readFrom(in) : null);
    }
  }

  private final CacheParts parts;
  private final History history;
  private final HoldingPlan plan;
  private long dueNanos;
  private long homeDueNanos;
  private boolean hasAskedHome;

  PlanGossip(CacheParts parts, History history, HoldingPlan plan) {
    this.parts = parts;
    this.history = history;
    this.plan = plan;
    parts
        .neighbours()
        .handle(
            Neighbours.Ask.PLAN,
            (in, reply) -> {
              List<Rumour> rumours =
                  parts.route().branch().historyOfBound(in.uuid(), 0).equals(history.id())
                      ? fitted(plan.rumours(Set.copyOf(in.list(ByteReader::varInt))))
                      : List.of();
              reply.succeed(out -> out.list(rumours, Rumour::writeTo));
            });
  }

  /**
   * Leaves out the layouts that one reply has no room for. They come with a later one, or from
   * home.
   */
  static List<Rumour> fitted(List<Rumour> all) {
    List<Rumour> fitted = new ArrayList<>();
    long room = MAX_LAYOUT_BYTES;
    for (Rumour rumour : all) {
      long bytes =
          rumour.layout == null
              ? 0
              : rumour.layout.splits().stream().mapToLong(split -> split.length + 1).sum();
      boolean fits = bytes <= room;
      room -= fits ? bytes : 0;
      fitted.add(fits ? rumour : new Rumour(rumour.indexId, rumour.uses, rumour.heat, null));
    }
    return fitted;
  }

  void maybeAsk() {
    long nowNanos = parts.scheduler().nowNanos();
    maybeTellHome(nowNanos);
    maybeAskNeighbour(nowNanos);
  }

  private void maybeTellHome(long nowNanos) {
    if (nowNanos < homeDueNanos
        || (hasAskedHome && parts.placement().owner(0) != null)
        || parts.home().isLinkDown()) {
      return;
    }
    homeDueNanos = nowNanos + HOME_PERIOD_NANOS;
    boolean isFirst = !hasAskedHome;
    hasAskedHome = true;
    List<BusyIndex> busy = plan.busyIndexes();
    if (isFirst || !busy.isEmpty()) {
      parts.home().busyIndexes(busy, Reply.of(isFirst ? plan::startWith : _ -> {}, _ -> {}));
    }
  }

  private void maybeAskNeighbour(long nowNanos) {
    Peer neighbour =
        nowNanos < dueNanos ? null : parts.placement().bestNeighbour(Keys.mix(nowNanos));
    if (neighbour == null) {
      return;
    }
    dueNanos = nowNanos + PERIOD_NANOS;
    parts
        .neighbours()
        .ask(
            neighbour,
            Neighbours.Ask.PLAN,
            out ->
                out.uuid(parts.route().branch().epochOf(history.id()))
                    .list(plan.laidOut(), (id, to) -> to.varLong(id)),
            PERIOD_NANOS,
            in -> in.list(Rumour::readFrom),
            Reply.of(plan::hear, _ -> {}));
  }
}
