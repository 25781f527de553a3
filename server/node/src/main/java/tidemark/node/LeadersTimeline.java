package tidemark.node;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.gateway.tokens.Timeline;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.wire.SavedRows;

/** Takes a gateway's calls for haste to the leading home node, which alone can start a seal. */
final class LeadersTimeline implements Timeline {
  /** Stands for a token that only a new seal reaches. */
  private static final long NOW = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final Network network;
  private final Timeline own;
  private final Supplier<Peer> leader;

  /** Each site's highest token, until the leader is told. */
  private final Map<String, Long> untold = new HashMap<>();

  /** Call it on the scheduler's thread, where it also asks who leads. */
  LeadersTimeline(Scheduler scheduler, Network network, Timeline own, Supplier<Peer> leader) {
    this.scheduler = scheduler;
    this.network = network;
    this.own = own;
    this.leader = leader;
    network.listen(Network.Service.HURRY, (_, message) -> onCall(new ByteReader(message)));
  }

  @Override
  public void hurry(String site) {
    hurryTo(site, NOW);
  }

  @Override
  public void hurryTo(String site, long token) {
    if (own.leads()) {
      hurryHere(site, token);
    } else {
      scheduler.execute(() -> note(site, token));
    }
  }

  private void note(String site, long token) {
    if (untold.isEmpty()) {
      scheduler.execute(this::tellLeader);
    }
    untold.merge(site, token, Math::max);
  }

  private void tellLeader() {
    untold.forEach(
        (site, token) ->
            network.send(
                leader.get(),
                Network.Service.HURRY,
                Network.Lane.LIVE,
                new ByteWriter().string(site).int64(token).toBytes()));
    untold.clear();
  }

  private void onCall(ByteReader call) {
    hurryHere(call.string(), call.int64());
  }

  private void hurryHere(String site, long token) {
    if (token == NOW) {
      own.hurry(site);
    } else {
      own.hurryTo(site, token);
    }
  }

  @Override
  public void proveUnchanged(SavedRows rows, long token, Consumer<Boolean> then) {
    own.proveUnchanged(rows, token, then);
  }

  @Override
  public long closedTs() {
    return own.closedTs();
  }

  @Override
  public boolean leads() {
    return own.leads();
  }

  @Override
  public long lagNanos() {
    return own.lagNanos();
  }

  @Override
  public void expectWrites() {
    own.expectWrites();
  }

  @Override
  public void setIdleRestores(Set<Integer> processes) {
    own.setIdleRestores(processes);
  }
}
