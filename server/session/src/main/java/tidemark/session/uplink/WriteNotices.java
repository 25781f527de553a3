package tidemark.session.uplink;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.net.RelayPace;
import tidemark.net.SiteRelay;

/**
 * Tells a site's other caches of each write, so that an application which carries no token seldom
 * misses its own there. A notice goes to the relay, which passes on the highest of each role's.
 * Nothing waits for a notice or makes up for a lost one, so no promise may rest on it. See
 * journal/neighbours-without-leases.md.
 */
final class WriteNotices {
  private static final long GREETING_PERIOD_NANOS = 500 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Network network;
  private final SiteRelay site;
  private final BiConsumer<Role, Committed> onNotice;
  private final RelayPace pace;

  /** What the relay has yet to pass on. */
  private final Map<Role, Committed> batch = new LinkedHashMap<>();

  /** The caches from which the batch has come. */
  private final Set<String> writers = new HashSet<>();

  WriteNotices(
      Scheduler scheduler, Network network, SiteRelay site, BiConsumer<Role, Committed> onNotice) {
    this.scheduler = scheduler;
    this.network = network;
    this.site = site;
    this.onNotice = onNotice;
    pace = new RelayPace(scheduler, site, this::passOn);
    network.listen(Network.Service.WRITES, this::onMessage);
  }

  void keepGreeting() {
    scheduler.repeat(GREETING_PERIOD_NANOS, () -> tellRelay(Map.of()));
  }

  /** Any thread may call it. */
  void send(Role role, Committed write) {
    Peer relay = site.relay();
    if (relay != null && !(relay.equals(network.self()) && site.proofHolders().isEmpty())) {
      scheduler.execute(() -> tellRelay(Map.of(role, write)));
    }
  }

  private void tellRelay(Map<Role, Committed> writes) {
    Peer relay = site.relay();
    if (relay == null) {
      return;
    }
    if (relay.equals(network.self())) {
      gather(relay, writes);
    } else {
      send(relay, encode(/* isForRelay= */ true, writes));
    }
  }

  private void gather(Peer from, Map<Role, Committed> writes) {
    if (!writes.isEmpty()) {
      writes.forEach((role, write) -> batch.merge(role, write, Committed::and));
      writers.add(from.name());
      pace.runSoon();
    }
  }

  private void passOn() {
    byte[] message = encode(/* isForRelay= */ false, batch);
    for (Peer cache : site.proofHolders()) {
      if (writers.size() > 1 || !writers.contains(cache.name())) {
        send(cache, message);
      }
    }
    batch.clear();
    writers.clear();
  }

  private void send(Peer to, byte[] message) {
    network.send(to, Network.Service.WRITES, Network.Lane.LIVE, message);
  }

  private static byte[] encode(boolean isForRelay, Map<Role, Committed> writes) {
    ByteWriter out = new ByteWriter().bool(isForRelay);
    writes.forEach((role, write) -> write.writeTo(out.string(role.user()).string(role.database())));
    return out.toBytes();
  }

  private void onMessage(Peer from, byte[] message) {
    if (!from.site().equals(network.self().site())) {
      return;
    }
    ByteReader in = new ByteReader(message);
    boolean isForRelay = in.bool();
    Map<Role, Committed> writes = new LinkedHashMap<>();
    while (in.remaining() > 0) {
      writes.put(new Role(in.string(), in.string()), Committed.readFrom(in));
    }
    writes.forEach(onNotice);
    if (isForRelay) {
      gather(from, writes);
    }
  }
}
