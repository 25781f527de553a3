package tidemark.feed;

import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.Frame;
import tidemark.log.RowChange;
import tidemark.net.Peer;
import tidemark.origin.CommitLog;
import tidemark.origin.Database;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.origin.LogMark;
import tidemark.sql.catalog.Catalog;
import tidemark.testkit.Links;
import tidemark.testkit.RecordedMetrics;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** Three replicas of a log that has no tables behind it, each with a real {@link FeedServer}. */
final class FakeHome {
  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

  final List<Replica> replicas = new ArrayList<>();
  final RecordedMetrics metrics = new RecordedMetrics();

  /** The timestamp of the last write, by the true time at which it was confirmed. */
  final TreeMap<Long, Long> confirmed = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  private final World world;
  private final RandomGenerator random;

  /** For each epoch, those of the whole log up to its end. */
  private final Map<UUID, TreeMap<Long, RowChange>> records = new HashMap<>();

  private final TreeMap<Long, Frame> frames = new TreeMap<>();
  private final Map<Long, LogMark> marks = new HashMap<>();
  private final List<Reply<Long>> proofs = new ArrayList<>();
  History history;
  long closedTs = EPOCH_MICROS;
  long clockShiftMicros;
  boolean isCatchingUp;
  long keptMicros = Long.MAX_VALUE / 2;
  double writesPerMilli = 0.2;

  /** How many more rows the next commit changes, over as many times 100 microseconds. */
  int burst;

  int leader;
  boolean confirmsToTheSite;

  FakeHome(World world, FeedLimits limits) {
    this.world = world;
    random = world.newRandom();
    history = newHistory();
    for (int i = 0; i < 3; i++) {
      replicas.add(new Replica(i, limits));
    }
    commit();
  }

  List<Peer> peers() {
    return replicas.stream().map(replica -> replica.node.self()).toList();
  }

  NavigableMap<Long, RowChange> records(UUID epoch, long afterTs, long throughTs) {
    return records.get(epoch).subMap(afterTs, false, throughTs, true);
  }

  void setFault(String site, FeedFault fault) {
    replicas.forEach(replica -> replica.server.setFault(site, fault));
  }

  /** Nobody leads for a while, and then the next replica does. */
  void failOver(long nanos) {
    int next = (leader + 1) % replicas.size();
    leader = -1;
    proofs.forEach(reply -> reply.fail(new SqlException(Database.UNAVAILABLE, "deposed")));
    proofs.clear();
    world.after(
        nanos,
        () -> {
          openEpoch();
          leader = next;
        });
  }

  /** Goes on from an earlier copy of the same history. The clock may have gone back as well. */
  void setBack(long micros, boolean withClock) {
    Long copyTs = frames.floorKey(closedTs - micros);
    if (copyTs == null) {
      return;
    }
    clockShiftMicros -= withClock ? closedTs - copyTs : 0;
    closedTs = copyTs;
    frames.tailMap(copyTs, false).clear();
    confirmed.values().removeIf(ts -> ts > copyTs);
    List<Epochs.Epoch> kept =
        history.epochs().list().stream().filter(epoch -> epoch.afterTs() < copyTs).toList();
    history = new History(history.id(), history.lost(), new Epochs(kept));
    openEpoch();
  }

  /** Goes on from an earlier snapshot of its memory, in the epoch that it was in then. */
  void resumeEarlier(long micros) {
    long snapshotTs = frames.floorKey(closedTs - micros);
    clockShiftMicros -= closedTs - snapshotTs;
    closedTs = snapshotTs;
    frames.tailMap(snapshotTs, false).clear();
    records.get(epoch()).tailMap(snapshotTs, false).clear();
    confirmed.values().removeIf(ts -> ts > snapshotTs);
    history = history.reaching(marks.get(snapshotTs));
    replicas.forEach(each -> each.server.chain.forgetAfter(snapshotTs));
    marks.keySet().removeIf(ts -> ts > snapshotTs);
  }

  private void openEpoch() {
    TreeMap<Long, RowChange> earlier = new TreeMap<>(records.get(epoch()).headMap(closedTs, true));
    history = history.inEpoch(new UUID(random.nextLong(), 2), closedTs, closedTs);
    records.put(epoch(), earlier);
  }

  UUID epoch() {
    return history.epochs().current();
  }

  /** Starts a new history, with timestamps below those of the last. */
  void restore() {
    history = newHistory();
    frames.clear();
    clockShiftMicros -= 60_000_000;
    closedTs -= 60_000_000;
  }

  private History newHistory() {
    History next = new History(new UUID(random.nextLong(), 1), List.of());
    records.put(next.id(), new TreeMap<>());
    return next;
  }

  private void commit() {
    world.after(MILLIS, this::commit);
    int writes = (int) (writesPerMilli + random.nextDouble()) + burst;
    int step = burst > 0 ? 100 : 1;
    burst = 0;
    if (leader < 0 || (writes == 0 && proofs.isEmpty())) {
      return;
    }
    long ts = Math.max(closedTs + 1, EPOCH_MICROS + world.nowNanos() / 1000 + clockShiftMicros);
    List<RowChange> changes = new ArrayList<>();
    for (int i = 0; i < writes; i++) {
      RowChange change = change(ts);
      ts += step;
      changes.add(change);
      records.get(epoch()).put(change.commitTs(), change);
      confirmed.put(world.nowNanos(), change.commitTs());
    }
    Frame frame = Frame.of(closedTs, ts, changes);
    closedTs = ts;
    frames.put(ts, frame);
    marks.put(ts, new LogMark(epoch(), ts, world.nowNanos()));
    history = history.reaching(marks.get(ts));
    frames.headMap(ts - keptMicros).clear();
    List<Reply<Long>> proved = List.copyOf(proofs);
    proofs.clear();
    for (Replica replica : replicas) {
      replica.listeners.forEach(listener -> listener.onFrame(frame));
    }
    proved.forEach(reply -> reply.succeed(frame.closedTs()));
    if (confirmsToTheSite && writes > 0) {
      replicas.get(leader).server.hurry(Scene.SITE);
    }
  }

  /** About 130 bytes, a third of which do not compress. */
  private RowChange change(long ts) {
    byte[] noise = new byte[24];
    random.nextBytes(noise);
    byte[] key = Arrays.copyOf(noise, 10);
    byte[] row = Arrays.copyOf(noise, 52);
    return new RowChange(
        ts, random.nextInt(64), 1, List.of(new RowChange.IndexKeys(1, key, key)), row, row);
  }

  final class Replica implements CommitLog {
    final SimNode node;
    final FeedServer server;
    private final int index;
    private final List<LogListener> listeners = new ArrayList<>();

    Replica(int index, FeedLimits limits) {
      this.index = index;
      node = world.start("db-" + index, Links.HOME);
      server = new FeedServer(node, node, this, metrics, limits);
    }

    @Override
    public History history() {
      return history;
    }

    @Override
    public String leader() {
      return leader < 0 ? null : "db-" + leader;
    }

    @Override
    public long closedTs() {
      return closedTs;
    }

    @Override
    public Catalog catalog() {
      return Catalog.EMPTY;
    }

    @Override
    public void follow(LogListener listener) {
      listeners.add(listener);
    }

    @Override
    public long keptAfterTs() {
      return frames.firstEntry().getValue().afterTs();
    }

    @Override
    public boolean lacks(LogMark mark) {
      return mark.ts() > keptAfterTs() && !mark.equals(marks.get(mark.ts()));
    }

    @Override
    public void forgetEpochs() {
      openEpoch();
      history = new History(history.id(), history.lost(), history.epochs().last(1));
    }

    @Override
    public void prove(Reply<Long> reply) {
      if (leader == index && !isCatchingUp) {
        proofs.add(reply);
      } else {
        reply.fail(new SqlException(Database.UNAVAILABLE, "not the leader"));
      }
    }

    @Override
    public void readLog(long afterTs, int maxBytes, Reply<Frame> reply) {
      if (frames.isEmpty() || frames.firstEntry().getValue().afterTs() > afterTs) {
        reply.fail(new SqlException(SqlState.READ_REFUSED, "no longer kept"));
        return;
      }
      List<Frame> read = new ArrayList<>();
      long bytes = 0;
      for (Frame frame : frames.tailMap(afterTs, false).values()) {
        read.add(frame);
        bytes += frame.encoded().length;
        if (bytes >= maxBytes) {
          break;
        }
      }
      node.schedule(MILLIS, () -> reply.succeed(Frame.join(read)));
    }
  }
}
