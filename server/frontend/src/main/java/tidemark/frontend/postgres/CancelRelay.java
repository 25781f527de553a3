package tidemark.frontend.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.frontend.postgres.CancelKeys.SessionKey;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.session.base.SiteSessions.Signal;

/**
 * Takes a signal to the node of the site that has its session. It comes on a connection of its own,
 * which a load balancer may give to any of them. Any thread may call it.
 */
final class CancelRelay {
  private static final long PATIENCE_NANOS = Scheduler.SECONDS;
  private static final int MAX_PENDING = 10_000;

  private static final int FIND = 0;
  private static final int CANCEL = 1;
  private static final int TERMINATE = 2;
  private static final int ANSWER = 3;

  /** A request to the nodes whose names fit a process id. */
  private record Round(
      Set<String> silent, List<SessionKey> keys, Consumer<@Nullable List<SessionKey>> then) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<List<Peer>> neighbours;
  private final CancelKeys keys;
  private final Map<Long, Round> pending = new HashMap<>();
  private long lastRequest;

  /** Make it on the scheduler's thread. */
  CancelRelay(
      Scheduler scheduler, Network network, Supplier<List<Peer>> neighbours, CancelKeys keys) {
    this.scheduler = scheduler;
    this.network = network;
    this.neighbours = neighbours;
    this.keys = keys;
    network.listen(Network.Service.CANCELS, this::onMessage);
  }

  /** Gives the keys of the other nodes' sessions with that id, or null if one has not answered. */
  void find(int processId, Consumer<@Nullable List<SessionKey>> then) {
    scheduler.execute(() -> ask(FIND, processId, 0, then));
  }

  /** Runs {@code then} once a node has acted, or none has in time. */
  void passOn(int processId, int secret, Signal signal, Runnable then) {
    int kind = signal == Signal.CANCEL ? CANCEL : TERMINATE;
    scheduler.execute(() -> ask(kind, processId, secret, _ -> then.run()));
  }

  private void ask(int kind, int processId, int secret, Consumer<@Nullable List<SessionKey>> then) {
    List<Peer> owners =
        neighbours.get().stream()
            .filter(peer -> CancelKeys.mayBeOf(peer.name(), processId))
            .filter(peer -> !peer.name().equals(network.self().name()))
            .toList();
    if (owners.isEmpty() || pending.size() >= MAX_PENDING) {
      then.accept(owners.isEmpty() ? List.of() : null);
      return;
    }
    long request = ++lastRequest;
    Set<String> names = new HashSet<>(owners.stream().map(Peer::name).toList());
    pending.put(request, new Round(names, new ArrayList<>(), then));
    scheduler.schedule(
        PATIENCE_NANOS,
        () -> {
          if (pending.remove(request) != null) {
            then.accept(null);
          }
        });
    ByteWriter out = new ByteWriter().varLong(request).varLong(kind);
    byte[] message = out.int64(processId).int64(secret).toBytes();
    owners.forEach(owner -> send(owner, message));
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    long request = in.varLong();
    int kind = (int) in.varLong();
    switch (kind) {
      case FIND -> answer(from, request, keys.ownKey((int) in.int64()));
      case CANCEL, TERMINATE -> {
        Signal signal = kind == CANCEL ? Signal.CANCEL : Signal.TERMINATE;
        Runnable done = () -> scheduler.execute(() -> answer(from, request, null));
        if (!keys.signalOwn((int) in.int64(), (int) in.int64(), signal, done)) {
          done.run();
        }
      }
      case ANSWER ->
          onAnswer(from, request, in.bool() ? new SessionKey((int) in.int64(), in.string()) : null);
      default -> throw ByteReader.malformed();
    }
  }

  private void answer(Peer to, long request, @Nullable SessionKey key) {
    ByteWriter out = new ByteWriter().varLong(request).varLong(ANSWER).bool(key != null);
    send(to, (key == null ? out : out.int64(key.secret()).string(key.role())).toBytes());
  }

  private void onAnswer(Peer from, long request, @Nullable SessionKey key) {
    Round round = pending.get(request);
    if (round == null || !round.silent.remove(from.name())) {
      return;
    }
    if (key != null) {
      round.keys.add(key);
    }
    if (round.silent.isEmpty()) {
      pending.remove(request);
      round.then.accept(round.keys);
    }
  }

  private void send(Peer to, byte[] message) {
    network.send(to, Network.Service.CANCELS, Network.Lane.REQUEST, message);
  }
}
