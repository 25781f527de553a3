package tidemark.gateway;

import java.util.List;
import tidemark.core.ServerRecord;
import tidemark.gateway.lending.PeerTerminator;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.tunnel.HomeEnd;
import tidemark.passthrough.tunnel.ServerHistory;
import tidemark.postgres.accord.Claim;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.connect.Failovers;

/**
 * Learns from the caches what other gateways have told them, and tells them what this one knows.
 */
record HistoryExchange(
    Pool pool, Offsets offsets, Failovers known, PeerTerminator peerTerminator, String database)
    implements HomeEnd.Gateway {

  @Override
  public boolean isHindered() {
    return !offsets.isCurrent() || pool.stock.isTiedUp();
  }

  @Override
  public void onGivenUp(String gateway) {
    peerTerminator.onGivenUp(gateway);
  }

  @Override
  public void onRecord(ServerRecord kept) {
    known.url().primaryChoice().onKeptRecord(kept);
  }

  @Override
  public ServerHistory compare(long highestTs, List<String> failovers) {
    pool.tokens.onIssued(highestTs);
    String before = known.text();
    failovers.stream().filter(text -> !text.isEmpty() && !text.equals(before)).forEach(known::add);
    if (known.url().primaryChoice().witness.isAwaited()) {
      // A cache that knows nothing would keep this node's word, and then vouch for it.
      return ServerHistory.NONE;
    }
    Claim claim = offsets.latest();
    return new ServerHistory(
        claim.server(),
        claim.offset(),
        pool.tokens.highestKnown(),
        known.text(),
        offsets.isShared(),
        database,
        known.url().primaryChoice().record());
  }
}
