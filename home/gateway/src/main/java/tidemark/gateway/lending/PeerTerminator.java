package tidemark.gateway.lending;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.Scheduler;
import tidemark.gateway.lending.PeerProcesses.Roster;
import tidemark.net.Network;
import tidemark.passthrough.tunnel.SiteEnd;
import tidemark.postgres.accord.Accord;

/**
 * Ends the server processes of another gateway that has stalled. Its kernel goes on answering
 * PostgreSQL, so they would keep their locks, and could commit long after their clients were told
 * of the loss. See journal/a-stalled-gateways-processes.md.
 */
public final class PeerTerminator {
  private static final long TICK_NANOS = 100 * Scheduler.MILLIS;

  /** By when every site has given up its streams, though none may be left to say so. */
  static final long SILENCE_NANOS = SiteEnd.GIVE_UP_NANOS + Scheduler.SECONDS / 2;

  /** Of one that a site has given up. */
  private static final long REPORTED_SILENCE_NANOS = 900 * Scheduler.MILLIS;

  private static final long RETRY_NANOS = Scheduler.SECONDS;
  private static final long LONGEST_HOLD_NANOS = Scheduler.SECONDS / 2;

  /** One gateway's present silence. */
  private static final class Silence {
    final long sinceNanos;
    boolean isReported;
    long nextTryNanos;

    Silence(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  private final Pool pool;
  private final DelayProbe probe;
  private final PeerProcesses peerProcesses;
  private final Map<Roster, Silence> silences = new HashMap<>();
  private int urgentEvictions;
  private long heldUntilNanos;

  public PeerTerminator(Pool pool, DelayProbe probe, Network network, Accord accord) {
    this.pool = pool;
    this.probe = probe;
    peerProcesses = new PeerProcesses(pool, probe, network, accord);
    pool.queue.isHeldUp = () -> urgentEvictions > 0 && pool.scheduler.nowNanos() < heldUntilNanos;
    pool.scheduler.repeat(TICK_NANOS, this::tick);
  }

  /** A site has told its clients that what they had sent there is lost. */
  public void onGivenUp(String node) {
    long nowNanos = pool.scheduler.nowNanos();
    for (Roster roster : peerProcesses.ofOthers()) {
      if (roster.node.equals(node)
          && nowNanos - roster.heardNanos >= REPORTED_SILENCE_NANOS
          && !silenceOf(roster).isReported) {
        silenceOf(roster).isReported = true;
        urgentEvictions++;
        heldUntilNanos = nowNanos + LONGEST_HOLD_NANOS;
        evict(roster, () -> urgentEvictions--);
      }
    }
  }

  private Silence silenceOf(Roster roster) {
    silences.entrySet().removeIf(it -> it.getValue().sinceNanos != it.getKey().heardNanos);
    return silences.computeIfAbsent(roster, _ -> new Silence(roster.heardNanos));
  }

  private void tick() {
    long nowNanos = pool.scheduler.nowNanos();
    silences.keySet().retainAll(peerProcesses.ofOthers());
    for (Roster roster : peerProcesses.ofOthers()) {
      Silence silence = silenceOf(roster);
      if ((silence.isReported || nowNanos - silence.sinceNanos >= SILENCE_NANOS)
          && nowNanos >= silence.nextTryNanos) {
        evict(roster, () -> {});
      }
    }
  }

  private void evict(Roster roster, Runnable then) {
    Silence silence = silenceOf(roster);
    silence.nextTryNanos = Long.MAX_VALUE;
    Runnable onDone =
        () -> {
          long nowNanos = pool.scheduler.nowNanos();
          silence.nextTryNanos =
              nowNanos + Math.max(RETRY_NANOS, (nowNanos - silence.sinceNanos) / 10);
          then.run();
          pool.serveSoon();
        };
    new Eviction(pool, probe, roster, onDone).start(silence.isReported);
  }
}
