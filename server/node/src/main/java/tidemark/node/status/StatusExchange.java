package tidemark.node.status;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.frontend.queries.QueryStatistics;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;

/**
 * Lets any node's status page show the whole cluster. Every node reports to the leading replica
 * once a second, and a node whose page is open asks that replica for all the reports. Reports stay
 * encoded on the scheduler thread, where everything here runs.
 */
public final class StatusExchange {
  private static final long PERIOD_NANOS = Scheduler.SECONDS;
  private static final long ASK_TIMEOUT_NANOS = 1_500 * Scheduler.MILLIS;
  private static final long FORGET_NANOS = 600 * Scheduler.SECONDS;
  private static final int MAX_NODES = 10_000;
  private static final int MAX_WAITING = 64;

  private static final int REPORT = 0;
  private static final int ASK = 1;
  private static final int ANSWER = 2;

  /** Reads one of the node's metrics. */
  public interface Meters {
    double value(String name, String... labels);
  }

  /** An encoded {@link Report}, and how long ago it came. */
  record Heard(byte[] report, long ageMillis) {}

  /**
   * Reports, for {@link Overview#of}.
   *
   * @param isWholeCluster false if it holds only this node's
   */
  public record Gathered(String servedBy, boolean isWholeCluster, List<Heard> reports) {}

  private record Received(byte[] report, long atNanos) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Observed node;
  private final Reporter reporter;
  private final Map<String, Received> received = new HashMap<>();
  private List<Consumer<Gathered>> waiting = new ArrayList<>();
  private byte[] ownReport;

  public StatusExchange(
      Scheduler scheduler, Network network, Observed node, Meters meters, QueryStatistics queries) {
    this.scheduler = scheduler;
    this.network = network;
    this.node = node;
    reporter = new Reporter(network.self(), node, meters, queries, scheduler.nowNanos());
    ownReport = reporter.next(scheduler.nowNanos()).encode();
    network.listen(Service.STATUS, this::onMessage);
    scheduler.repeat(PERIOD_NANOS, this::report);
  }

  /** This node's last report. */
  public Gathered own() {
    return new Gathered(network.self().name(), false, List.of(new Heard(ownReport, 0)));
  }

  /** Every node's last report, or this node's alone if the leading replica does not answer. */
  public void gather(Consumer<Gathered> then) {
    if (isGatherer()) {
      then.accept(new Gathered(network.self().name(), node.hasDuty(), heard()));
    } else if (waiting.size() >= MAX_WAITING) {
      then.accept(own());
    } else {
      waiting.add(then);
      if (waiting.size() == 1) {
        ask();
      }
    }
  }

  private void ask() {
    List<Consumer<Gathered>> askers = waiting;
    send(node.leader(), new ByteWriter().int8(ASK));
    scheduler.schedule(
        ASK_TIMEOUT_NANOS,
        () -> {
          if (!askers.isEmpty()) {
            answerWaiting(own());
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
    long nowNanos = scheduler.nowNanos();
    ownReport = reporter.next(nowNanos).encode();
    received.values().removeIf(entry -> nowNanos - entry.atNanos > FORGET_NANOS);
    if (isGatherer()) {
      keep(network.self(), ownReport);
    } else {
      // Nobody waits for a report, so it takes the lane that sends no spare copies.
      byte[] message = new ByteWriter().int8(REPORT).bytes(ownReport).toBytes();
      network.send(node.leader(), Service.STATUS, Lane.BULK, message);
    }
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    switch (in.int8()) {
      case REPORT -> keep(from, in.bytes());
      case ASK ->
          send(
              from,
              new ByteWriter()
                  .int8(ANSWER)
                  .list(heard(), (one, to) -> to.bytes(one.report).varLong(one.ageMillis)));
      case ANSWER ->
          answerWaiting(
              new Gathered(
                  network.self().name(),
                  true,
                  in.list(one -> new Heard(one.bytes(), one.varLong()))));
      default -> throw ByteReader.malformed();
    }
  }

  private void keep(Peer from, byte[] report) {
    if (received.size() < MAX_NODES || received.containsKey(from.name())) {
      received.put(from.name(), new Received(report, scheduler.nowNanos()));
    }
  }

  private List<Heard> heard() {
    long nowNanos = scheduler.nowNanos();
    return received.values().stream()
        .map(entry -> new Heard(entry.report, (nowNanos - entry.atNanos) / Scheduler.MILLIS))
        .toList();
  }

  private boolean isGatherer() {
    return node.leader().name().equals(network.self().name());
  }

  private void send(Peer to, ByteWriter message) {
    network.send(to, Service.STATUS, Lane.REQUEST, message.toBytes());
  }
}
