package tidemark.node.status;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.session.queries.QueryStatistics;

/**
 * Lets any node's status page show the whole cluster. Every node reports to the leading replica
 * once a second, and a node whose page is open asks that replica for all the reports. Reports stay
 * encoded on the scheduler thread, where everything here runs.
 */
public final class StatusExchange {
  private static final long PERIOD_NANOS = Scheduler.SECONDS;
  private static final long ASK_TIMEOUT_NANOS = 1_500 * Scheduler.MILLIS;
  private static final long FORGET_TIMEOUT_NANOS = 3 * Scheduler.SECONDS;
  private static final int MAX_WAITING = 64;

  private static final int REPORT = 0;
  private static final int ASK = 1;
  private static final int ANSWER = 2;
  private static final int ROSTER = 3;
  private static final int FORGET = 4;
  private static final int FORGOTTEN = 5;
  private static final int WHO_LEADS = 6;
  private static final int LEADING = 7;
  private static final int FOLLOWER_REPORT = 8;

  /** The node's metrics, which can also be read. */
  public interface Meters extends Metrics {
    /** NaN if the node has no such series. */
    double value(String name, String... labels);
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Observed node;
  private final Reporter reporter;

  /** Null on a cache. */
  private final @Nullable Attendance roll;

  private final Map<Long, Consumer<Forgetting>> forgetters = new HashMap<>();

  /** The nodes that replicas have named since the last question, which no leader has answered. */
  private final Map<String, Gathered.Absent> listedByFollowers = new HashMap<>();

  private List<Consumer<Gathered>> waiting = new ArrayList<>();

  /** The replica that last told this cache that it leads, in a time without proofs. */
  private @Nullable Peer claimant;

  private byte[] ownReport;
  private long lastForgetId;
  private boolean hasLeft;

  public StatusExchange(
      Scheduler scheduler, Network network, Observed node, Meters meters, QueryStatistics queries) {
    this.scheduler = scheduler;
    this.network = network;
    this.node = node;
    reporter = new Reporter(network.self(), node, meters, queries, scheduler.nowNanos());
    roll = node.isReplica() ? new Attendance(scheduler, node, meters, this::sendRoster) : null;
    ownReport = reporter.next(scheduler.nowNanos()).encode();
    lastForgetId = scheduler.wallMicros();
    network.listen(Service.STATUS, this::onMessage);
    if (roll != null) {
      roll.onReport(network.self(), ownReport);
    }
    scheduler.repeat(PERIOD_NANOS, this::report);
  }

  /** Adds these to each report from now on. */
  public void addNotices(Supplier<List<Notice>> notices) {
    reporter.notices = notices;
  }

  /** This node's last report. */
  public Gathered own() {
    return new Gathered(
        network.self().name(), false, List.of(new Gathered.Heard(ownReport, 0)), List.of());
  }

  /** Every node's last report, or what this node knows if the leading replica does not answer. */
  public void gather(Consumer<Gathered> then) {
    if (isGatherer() || waiting.size() >= MAX_WAITING) {
      then.accept(known());
    } else {
      waiting.add(then);
      if (waiting.size() == 1) {
        ask();
      }
    }
  }

  /** Has the leading replica take a node that is gone for good off the roster. */
  public void forget(String name, Consumer<Forgetting> then) {
    if (roll != null && isGatherer()) {
      then.accept(roll.forget(name));
    } else if (forgetters.size() >= MAX_WAITING) {
      then.accept(Forgetting.NO_LEADER);
    } else {
      long id = ++lastForgetId;
      forgetters.put(id, then);
      send(leader(), new ByteWriter().int8(FORGET).int64(id).string(name).bool(hasLeft));
      scheduler.schedule(FORGET_TIMEOUT_NANOS, () -> onForgotten(id, Forgetting.NO_LEADER));
    }
  }

  /** Stops this cache's reports, and has it taken off the roster. */
  public void leave(Consumer<Forgetting> then) {
    hasLeft = true;
    forget(network.self().name(), then);
  }

  private void onForgotten(long id, Forgetting outcome) {
    Consumer<Forgetting> asker = forgetters.remove(id);
    if (asker != null) {
      asker.accept(outcome);
    }
  }

  private Gathered known() {
    String name = network.self().name();
    if (roll != null) {
      return new Gathered(name, node.hasDuty(), roll.heard(), roll.absent());
    }
    Map<String, Gathered.Absent> others = new HashMap<>(listedByFollowers);
    node.neighbours().forEach(peer -> others.put(peer.name(), unheard(peer, false)));
    node.replicas().forEach(peer -> others.putIfAbsent(peer.name(), unheard(peer, true)));
    others.remove(name);
    return new Gathered(name, false, own().reports(), List.copyOf(others.values()));
  }

  private static Gathered.Absent unheard(Peer peer, boolean isReplica) {
    return new Gathered.Absent(peer.name(), peer.site(), isReplica, Gathered.Absent.UNKNOWN, false);
  }

  private void ask() {
    List<Consumer<Gathered>> askers = waiting;
    send(leader(), new ByteWriter().int8(ASK));
    listedByFollowers.clear();
    scheduler.schedule(
        ASK_TIMEOUT_NANOS / 2,
        () -> {
          if (!askers.isEmpty() && roll == null) {
            node.replicas().forEach(replica -> send(replica, new ByteWriter().int8(ASK)));
          }
        });
    scheduler.schedule(
        ASK_TIMEOUT_NANOS,
        () -> {
          if (!askers.isEmpty()) {
            answerWaiting(known());
          }
        });
  }

  private void answerWaiting(Gathered gathered) {
    List<Consumer<Gathered>> askers = waiting;
    waiting = new ArrayList<>();
    askers.forEach(asker -> asker.accept(gathered));
    askers.clear();
  }

  private void report() {
    ownReport = reporter.next(scheduler.nowNanos()).encode();
    if (roll != null) {
      roll.onReport(network.self(), ownReport);
      roll.tick();
    }
    if (roll == null && !hasLeft) {
      maybeSeekLeader();
      sendUnhurried(leader(), new ByteWriter().int8(REPORT).bytes(ownReport));
    } else if (roll != null && !node.hasDuty()) {
      ByteWriter message = new ByteWriter().int8(FOLLOWER_REPORT).bytes(ownReport);
      node.replicas().stream()
          .filter(peer -> !isSelf(peer))
          .forEach(peer -> sendUnhurried(peer, message));
    }
  }

  /** A cache learns who leads from its proofs, and gets none while PostgreSQL is down. */
  private void maybeSeekLeader() {
    if (node.isReady()) {
      claimant = null;
    } else {
      node.replicas().forEach(replica -> sendUnhurried(replica, new ByteWriter().int8(WHO_LEADS)));
    }
  }

  private Peer leader() {
    return claimant != null ? claimant : node.leader();
  }

  /** Nobody waits for it, so it takes the lane that sends no spare copies. */
  private void sendUnhurried(Peer to, ByteWriter message) {
    network.send(to, Service.STATUS, Lane.BULK, message.toBytes());
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    switch (in.int8()) {
      case REPORT -> requireRoll().onReport(from, in.bytes());
      case FOLLOWER_REPORT -> requireRoll().onFollowerReport(from, in.bytes());
      case ROSTER -> requireRoll().onRoster(from, in.list(Roster.Entry::readFrom));
      case WHO_LEADS -> {
        if (roll != null && node.hasDuty()) {
          sendUnhurried(from, new ByteWriter().int8(LEADING));
        }
      }
      case LEADING ->
          claimant =
              node.replicas().stream()
                  .filter(peer -> peer.name().equals(from.name()))
                  .findFirst()
                  .orElse(claimant);
      case ASK -> {
        ByteWriter answer = new ByteWriter().int8(ANSWER);
        known().writeTo(answer);
        send(from, answer);
      }
      case ANSWER -> {
        Gathered answer = Gathered.readFrom(network.self().name(), in);
        if (answer.isWholeCluster()) {
          answerWaiting(answer);
        } else {
          answer.absent().forEach(other -> listedByFollowers.putIfAbsent(other.name(), other));
          listedByFollowers.put(from.name(), unheard(from, true));
        }
      }
      case FORGET -> {
        ByteWriter answer = new ByteWriter().int8(FORGOTTEN).int64(in.int64());
        String name = in.string();
        Attendance all = requireRoll();
        send(
            from,
            writeOutcome(
                answer,
                name.equals(from.name()) && in.bool() ? all.onLeaving(name) : all.forget(name)));
      }
      case FORGOTTEN -> onForgotten(in.int64(), in.oneOf(Forgetting.values()));
      default -> throw ByteReader.malformed();
    }
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  private static ByteWriter writeOutcome(ByteWriter out, Forgetting outcome) {
    return out.int8(outcome.ordinal());
  }

  private Attendance requireRoll() {
    if (roll == null) {
      throw ByteReader.malformed();
    }
    return roll;
  }

  private void sendRoster(Peer to, List<Roster.Entry> entries) {
    if (!isSelf(to)) {
      send(to, new ByteWriter().int8(ROSTER).list(entries, Roster.Entry::writeTo));
    }
  }

  private boolean isGatherer() {
    return isSelf(node.leader());
  }

  private boolean isSelf(Peer peer) {
    return peer.name().equals(network.self().name());
  }

  private void send(Peer to, ByteWriter message) {
    network.send(to, Service.STATUS, Lane.REQUEST, message.toBytes());
  }
}
