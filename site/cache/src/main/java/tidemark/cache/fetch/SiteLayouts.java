package tidemark.cache.fetch;

import tidemark.cache.placement.Neighbours;
import tidemark.core.Keys;
import tidemark.core.Reply;
import tidemark.net.Peer;
import tidemark.origin.Layout;
import tidemark.protocol.HomeClient;
import tidemark.protocol.SharedLayouts;

/** Gets each index's layout through one node, since a large one is too big to cross for each. */
final class SiteLayouts {
  private final CacheParts parts;
  private final SharedLayouts fromHome;

  SiteLayouts(CacheParts parts) {
    this.parts = parts;
    this.fromHome =
        new SharedLayouts(
            parts.scheduler(),
            (indexId, reply) ->
                parts.home().layout(indexId, parts.settings().leastFetchedBytes(), reply),
            /* reuse= */ 1);
    parts
        .neighbours()
        .handle(
            Neighbours.Ask.LAYOUT,
            (in, reply) ->
                fromHome.get(
                    in.varInt(), Reply.of(layout -> reply.succeed(layout::writeTo), reply::fail)));
  }

  void get(int indexId, Reply<Layout> reply) {
    Peer owner = parts.placement().owner(Keys.mix(indexId));
    if (owner == null) {
      fromHome.get(indexId, reply);
      return;
    }
    parts
        .neighbours()
        .ask(
            owner,
            Neighbours.Ask.LAYOUT,
            out -> out.varLong(indexId),
            HomeClient.PATIENCE_NANOS,
            Layout::readFrom,
            Reply.of(reply::succeed, _ -> fromHome.get(indexId, reply)));
  }
}
