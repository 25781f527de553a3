package tidemark.frontend.postgres;

import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.session.base.SiteSessions;

/** The keys with which a node's SQL sessions can be signalled, from any of its event loops. */
final class CancelKeys implements SiteSessions {
  /** What it takes to judge who may signal a session, and to signal it. */
  record SessionKey(int secret, String role) {}

  private record Registered(SessionKey key, Channel channel, Consumer<Signal> onSignal) {}

  /** The ten bits above these hint at the node. */
  private static final int SERIAL_BITS = 20;

  private static final int SERIALS = 1 << SERIAL_BITS;

  private final SecureRandom random = new SecureRandom();
  private final Map<Integer, Registered> byProcessId = new ConcurrentHashMap<>();
  private int firstProcessId = FIRST_PROCESS_ID;

  /** It starts anywhere, or a restarted node and one with the same hint would repeat its ids. */
  private int lastSerial = random.nextInt(SERIALS);

  private volatile @Nullable CancelRelay relay;

  /** Call it before the first connection. */
  synchronized void shareThrough(CancelRelay given, String node) {
    relay = given;
    firstProcessId = firstProcessIdOf(node);
  }

  private static int firstProcessIdOf(String node) {
    return FIRST_PROCESS_ID + Math.floorMod(node.hashCode(), 1 << 10) * SERIALS;
  }

  static boolean mayBeOf(String node, int processId) {
    return (processId & -SERIALS) == firstProcessIdOf(node);
  }

  synchronized int newProcessId() {
    do {
      lastSerial = (lastSerial + 1) % SERIALS;
    } while (byProcessId.containsKey(firstProcessId + lastSerial));
    return firstProcessId + lastSerial;
  }

  /** Lets the session be signalled until its channel closes, with the secret that this gives. */
  int register(int processId, String role, Channel channel, Consumer<Signal> onSignal) {
    SessionKey key = new SessionKey(random.nextInt(), role);
    byProcessId.put(processId, new Registered(key, channel, onSignal));
    channel.closeFuture().addListener(closed -> byProcessId.remove(processId));
    return key.secret;
  }

  /** Null unless one of this node's sessions has that id. */
  @Nullable SessionKey ownKey(int processId) {
    Registered session = byProcessId.get(processId);
    return session == null ? null : session.key;
  }

  @Override
  public void find(int processId, Consumer<@Nullable Target> then) {
    Consumer<@Nullable List<SessionKey>> conclude =
        ofOthers -> {
          List<SessionKey> keys = new ArrayList<>(ofOthers == null ? List.of() : ofOthers);
          SessionKey own = ownKey(processId);
          if (own != null) {
            keys.add(own);
          }
          then.accept(
              ofOthers != null && keys.size() == 1 ? targetOf(processId, keys.getFirst()) : null);
        };
    CancelRelay others = relay;
    if (others == null) {
      conclude.accept(List.of());
    } else {
      others.find(processId, conclude);
    }
  }

  private Target targetOf(int processId, SessionKey key) {
    return new Target() {
      @Override
      public String role() {
        return key.role;
      }

      @Override
      public void send(Signal signal, Runnable then) {
        signal(processId, key.secret, signal, then);
      }
    };
  }

  /**
   * Runs {@code then} when the signal has had its effect. A client that waits for that may send its
   * next statement without fear for it.
   */
  void signal(int processId, int secret, Signal signal, Runnable then) {
    if (signalOwn(processId, secret, signal, then)) {
      return;
    }
    CancelRelay others = relay;
    if (others == null) {
      then.run();
    } else {
      others.passOn(processId, secret, signal, then);
    }
  }

  /** Gives false, and runs nothing, if this node has no such session. */
  boolean signalOwn(int processId, int secret, Signal signal, Runnable then) {
    Registered target = byProcessId.get(processId);
    if (target == null || target.key.secret != secret) {
      return false;
    }
    target
        .channel
        .eventLoop()
        .execute(
            () -> {
              target.onSignal.accept(signal);
              then.run();
            });
    return true;
  }
}
