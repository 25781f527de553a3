package tidemark.gateway.lending;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.postgres.accord.Accord;

/** Tells the other gateways which server processes this one has, and keeps what they tell. */
final class PeerProcesses implements Network.Receiver {
  private static final long PERIOD_NANOS = 100 * Scheduler.MILLIS;
  private static final long REMEMBERED_NANOS = 600 * Scheduler.SECONDS;
  private static final int SIGN_OF_LIFE = 'l';
  private static final int WHOLE = 'w';
  private static final int QUESTION = 'q';

  /** By then the {@link PeerTerminator} has ended a silent gateway's processes. */
  private static final long DOUBTED_NANOS = PeerTerminator.SILENCE_NANOS + Scheduler.SECONDS / 2;

  /**
   * @param isInDoubt see {@link WritesInDoubt}
   */
  record Entry(int pid, PostgresLogin login, boolean isInDoubt) {
    void writeTo(ByteWriter out) {
      login.writeTo(out.int64(pid));
      out.bool(isInDoubt);
    }

    static Entry readFrom(ByteReader in) {
      return new Entry((int) in.int64(), PostgresLogin.readFrom(in), in.bool());
    }
  }

  /** That of one process of another node. */
  static final class Roster {
    final String node;
    final String process;
    List<Entry> entries = List.of();
    long heardNanos;
    private long version;

    private Roster(String node, String process) {
      this.node = node;
      this.process = process;
    }
  }

  private final Pool pool;
  private final Network network;
  private final Accord accord;
  private final PeerWritesInDoubt peerWritesInDoubt;
  private final Map<String, Roster> byProcess = new LinkedHashMap<>();
  private List<Entry> own = List.of();
  private long version;

  PeerProcesses(Pool pool, DelayProbe probe, Network network, Accord accord) {
    peerWritesInDoubt = new PeerWritesInDoubt(pool, probe);
    this.pool = pool;
    this.network = network;
    this.accord = accord;
    network.listen(Network.Service.ROSTERS, this);
    pool.scheduler.repeat(PERIOD_NANOS, this::announce);
    pool.stock.onConnected = this::announce;
    pool.abandoned.onDoubtsChanged = this::announce;
    pool.lockWaits.isPooled = this::lists;
  }

  private boolean lists(long pid) {
    return Stream.concat(
            own.stream(), byProcess.values().stream().flatMap(it -> it.entries.stream()))
        .anyMatch(entry -> entry.pid == pid);
  }

  Collection<Roster> ofOthers() {
    byProcess.values().removeIf(it -> pool.scheduler.nowNanos() - it.heardNanos > REMEMBERED_NANOS);
    return byProcess.values();
  }

  private void announce() {
    List<Entry> now =
        Stream.concat(
                pool.stock.connections().stream()
                    .map(each -> new Entry(each.pid(), each.login, false)),
                pool.abandoned.inDoubt().map(each -> new Entry(each.pid(), each.login, true)))
            .sorted(Comparator.comparingInt(Entry::pid))
            .toList();
    int kind = now.equals(own) ? SIGN_OF_LIFE : WHOLE;
    version += kind == WHOLE ? 1 : 0;
    own = now;
    accord.others.get().forEach(other -> send(other, kind));
    passOnDoubts();
  }

  private void passOnDoubts() {
    Set<Entry> others =
        byProcess.values().stream()
            .filter(it -> pool.scheduler.nowNanos() - it.heardNanos < DOUBTED_NANOS)
            .flatMap(it -> it.entries.stream())
            .filter(Entry::isInDoubt)
            .collect(Collectors.toSet());
    pool.doubts.update(
        Stream.concat(
                own.stream().filter(Entry::isInDoubt), peerWritesInDoubt.update(others).stream())
            .collect(Collectors.toSet()));
  }

  private void send(Peer to, int kind) {
    ByteWriter out = new ByteWriter().int8(kind).string(accord.process).varLong(version);
    if (kind == WHOLE) {
      out.list(own, Entry::writeTo);
    }
    network.send(to, Network.Service.ROSTERS, Network.Lane.REQUEST, out.toBytes());
  }

  @Override
  public void onMessage(Peer from, byte[] message) {
    if (accord.others.get().stream().noneMatch(other -> other.name().equals(from.name()))) {
      return;
    }
    ByteReader in = new ByteReader(message);
    int kind = in.int8();
    Roster roster = byProcess.computeIfAbsent(in.string(), it -> new Roster(from.name(), it));
    roster.heardNanos = pool.scheduler.nowNanos();
    long latest = in.varLong();
    if (kind == QUESTION) {
      send(from, WHOLE);
    } else if (latest > roster.version && kind == WHOLE) {
      roster.version = latest;
      roster.entries = in.list(Entry::readFrom);
      passOnDoubts();
    } else if (latest > roster.version) {
      send(from, QUESTION);
    }
  }
}
