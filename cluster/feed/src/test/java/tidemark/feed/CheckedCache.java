package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.net.Peer;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.origin.Read;
import tidemark.protocol.Feed;
import tidemark.sql.catalog.Catalog;
import tidemark.testkit.RecordedMetrics;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** A {@link SiteFeed}, and a listener that checks all that it is given against home's own log. */
final class CheckedCache implements Feed.Listener {
  final SimNode node;
  final SiteFeed feed;
  final RecordedMetrics metrics = new RecordedMetrics();
  final List<UUID> joins = new ArrayList<>();
  List<Peer> members = List.of();
  int memberChanges;
  long positionTs;

  private final TreeSet<Long> applied = new TreeSet<>();
  private long joinedTs;
  private UUID checkedEpoch = Epochs.NO_EPOCH;
  private final World world;
  private final FakeHome home;
  private final List<TreeSet<Long>> withheldRows = new ArrayList<>();

  CheckedCache(World world, FakeHome home, String name, String site, FeedLimits limits) {
    this.world = world;
    this.home = home;
    node = world.start(name, site);
    feed = new SiteFeed(node, node, home.peers(), world.newRandom(), metrics, limits);
    feed.start(this);
  }

  String name() {
    return node.self().name();
  }

  @Override
  public void onJoin(History history, long ts, Catalog catalog) {
    if (joins.contains(history.id())) {
      assertEquals(joins.getLast(), history.id(), "an old history came back");
      assertTrue(ts >= positionTs, "a join went backwards");
    }
    joins.add(history.id());
    joinedTs = ts;
    applied.clear();
    positionTs = ts;
    withheldRows.clear();
    for (int partition = 0; partition < Frame.PARTITIONS; partition++) {
      withheldRows.add(new TreeSet<>());
    }
  }

  @Override
  public void onFrame(Frame frame) {
    assertEquals(positionTs, frame.afterTs());
    assertTrue(frame.closedTs() > positionTs);
    List<LogRecord> records = frame.records();
    assertEquals(
        List.copyOf(home.records(epoch(), positionTs, frame.closedTs()).keySet()),
        records.stream().map(LogRecord::commitTs).toList());
    positionTs = frame.closedTs();
    for (LogRecord record : records) {
      applied.add(record.commitTs());
      if (record instanceof RowChange change && change.isSummary()) {
        withheldRows.get(change.partition()).add(change.commitTs());
        checkWatermark(change.partition());
      }
    }
  }

  @Override
  public void onRepair(Frame repair) {
    assertTrue(repair.closedTs() <= positionTs, "a repair passed the log");
    for (LogRecord record : repair.records()) {
      RowChange change = (RowChange) record;
      assertFalse(change.isSummary());
      withheldRows.get(change.partition()).remove(change.commitTs());
    }
    checkWatermark(Long.numberOfTrailingZeros(~repair.withheld()));
  }

  @Override
  public void onMembers(List<Peer> next) {
    assertTrue(next.contains(node.self()));
    members = next;
    memberChanges++;
  }

  /** Whether a read could be served now. A floor, if there is one, is checked. */
  boolean serves() {
    return serves(Read.MAX_STALENESS_NANOS);
  }

  boolean serves(long maxStalenessNanos) {
    long floor = checkedFloor(maxStalenessNanos);
    return floor != Feed.UNPROVED && positionTs >= floor;
  }

  long checkedFloor(long maxStalenessNanos) {
    long floor =
        joins.isEmpty()
            ? Feed.UNPROVED
            : feed.freshnessFloor(joins.getLast(), node.nowNanos(), maxStalenessNanos);
    if (floor != Feed.UNPROVED && !epoch().equals(checkedEpoch)) {
      checkedEpoch = epoch();
      assertEquals(
          home.records(epoch(), joinedTs, positionTs).keySet(), applied, "two logs are mixed");
    }
    if (floor != Feed.UNPROVED && home.history.epochs().has(epoch(), 0)) {
      long dueTs = home.confirmed.floorEntry(world.nowNanos() - maxStalenessNanos).getValue();
      boolean sameHistory = !home.records(home.epoch(), dueTs - 1, dueTs).isEmpty();
      assertTrue(!sameHistory || floor >= dueTs, "the floor misses a confirmed write");
    }
    return floor;
  }

  UUID epoch() {
    return feed.branch().epochs().current();
  }

  /** How much later than over a perfect link the log arrives here. */
  long extraLagMillis() {
    return extraLagMillis(positionTs);
  }

  long extraLagMillis(long ts) {
    long delayNanos = world.links().delayNanos(home.peers().getFirst(), node.self());
    return (home.closedTs - ts) / 1000 - delayNanos / Scheduler.MILLIS;
  }

  private void checkWatermark(int partition) {
    TreeSet<Long> missing = withheldRows.get(partition);
    long limitTs = missing.isEmpty() ? positionTs : missing.first() - 1;
    assertTrue(feed.watermark(partition) <= limitTs, "a watermark passed rows that never came");
  }
}
