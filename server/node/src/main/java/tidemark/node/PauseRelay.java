package tidemark.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.postgres.admin.PlannedStop;

/**
 * Carries a planned stop of PostgreSQL from the home node that has heard of it to every node. That
 * one repeats its word all the time, so a pause does not outlast it. It runs on the scheduler's
 * thread.
 */
final class PauseRelay {
  private static final long TICK_NANOS = 100 * Scheduler.MILLIS;
  private static final long ASKING_NANOS = Scheduler.SECONDS;

  /** For how long a question or a word counts. */
  private static final long LEASE_NANOS = 3 * Scheduler.SECONDS;

  private static final int MAX_OVERRULED = 4;

  private static final byte ASK = 0;
  private static final byte WAIT = 1;
  private static final byte GO_ON = 2;

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<@Nullable PlannedStop> ownStop;
  private final Consumer<Boolean> setPaused;

  /** Home cannot dial a far site, so it tells those who have lately asked. */
  private final Map<Peer, Long> askedNanos = new HashMap<>();

  /**
   * The notices that a later one has ended. Only the leader hears a notice, so every message names
   * these for the sake of a former one.
   */
  private final NavigableSet<Long> overruled = new TreeSet<>();

  private long ownNotice;
  private long ownNoticeNanos;

  /** The last for which this node has had statements wait; 0 if there was none. */
  private long obeyedNotice;

  private long plannedNanos;
  private long heardNanos;
  private boolean isPaused;

  /**
   * @param ownStop what this very node has been told, if it is a home node
   */
  PauseRelay(
      Scheduler scheduler,
      Network network,
      Supplier<List<Peer>> homeNodes,
      Supplier<@Nullable PlannedStop> ownStop,
      Consumer<Boolean> setPaused) {
    this.scheduler = scheduler;
    this.network = network;
    this.ownStop = ownStop;
    this.setPaused = setPaused;
    plannedNanos = scheduler.nowNanos() - LEASE_NANOS;
    network.listen(Network.Service.PAUSE, this::onMessage);
    scheduler.repeat(ASKING_NANOS, () -> homeNodes.get().forEach(home -> send(home, ASK)));
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    int kind = in.int8();
    long notice = in.varLong();
    // Ages need no common clock, and a delay on the way only makes the other's seem later.
    boolean isEarlier = in.varLong() > ownNoticeAgeNanos();
    if (kind == WAIT && isEarlier && ownNotice != 0 && notice != ownNotice) {
      overrule(notice);
    }
    in.list(ByteReader::varLong).forEach(this::overrule);
    if (kind == ASK) {
      askedNanos.put(from, scheduler.nowNanos());
    } else if (!overruled.contains(notice)) {
      obeyedNotice = kind == WAIT ? notice : obeyedNotice;
      heardNanos = scheduler.nowNanos();
      pause(kind == WAIT);
    }
  }

  private void tick() {
    long nowNanos = scheduler.nowNanos();
    askedNanos.values().removeIf(asked -> nowNanos - asked > LEASE_NANOS);
    PlannedStop stop = ownStop.get();
    if (stop != null) {
      spread(stop, nowNanos);
    }
    if (nowNanos - heardNanos > LEASE_NANOS) {
      pause(false);
    }
  }

  private void spread(PlannedStop stop, long nowNanos) {
    if (stop.noticeId() != ownNotice) {
      ownNotice = stop.noticeId();
      ownNoticeNanos = nowNanos;
      plannedNanos = nowNanos;
      if (obeyedNotice != 0 && obeyedNotice != ownNotice) {
        overrule(obeyedNotice);
      }
    }
    overruled.forEach(stop::overrule);
    boolean isPlanned = stop.isOn();
    plannedNanos = isPlanned ? nowNanos : plannedNanos;
    if (nowNanos - plannedNanos < LEASE_NANOS) {
      askedNanos.keySet().forEach(node -> send(node, isPlanned ? WAIT : GO_ON));
    }
  }

  private long ownNoticeAgeNanos() {
    return ownNotice == 0 ? 0 : scheduler.nowNanos() - ownNoticeNanos;
  }

  private void overrule(long notice) {
    overruled.add(notice);
    if (overruled.size() > MAX_OVERRULED) {
      overruled.removeFirst();
    }
  }

  private void pause(boolean on) {
    if (on != isPaused) {
      isPaused = on;
      setPaused.accept(on);
    }
  }

  private void send(Peer to, byte kind) {
    ByteWriter out = new ByteWriter().int8(kind).varLong(ownNotice).varLong(ownNoticeAgeNanos());
    out.list(List.copyOf(overruled), (notice, into) -> into.varLong(notice));
    network.send(
        to,
        Network.Service.PAUSE,
        kind == ASK ? Network.Lane.PERIODIC : Network.Lane.REQUEST,
        out.toBytes());
  }
}
