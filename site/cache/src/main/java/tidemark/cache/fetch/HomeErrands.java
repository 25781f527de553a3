package tidemark.cache.fetch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import tidemark.core.KeyRange;
import tidemark.net.Peer;
import tidemark.origin.Extract;
import tidemark.protocol.ReplicaTurns;

/**
 * Brings planned blocks from home, as fast as the window allows. A block has all the rows of its
 * first columns, and so may be of any size. What does not fit in a reply is asked for in many
 * pieces at once.
 */
final class HomeErrands {
  /**
   * The most ranges that a whole site keeps in flight to each replica, whatever its windows allow.
   */
  private static final int SITE_RANGES = 1024;

  private static final int MAX_REQUESTS = 256;
  private static final int RANGES_PER_REQUEST = 4;
  private static final int MAX_RANGE_BYTES = 192 << 10;

  /** After that, a piece is left for the next round to find. */
  private static final int MAX_TRIES = 3;

  private record Piece(BlockFetch blockFetch, KeyRange range, int tries) {}

  private final CacheParts parts;
  private final Stock stock;
  private final RowFetcher fetcher;
  private final IntSupplier round;
  private final Runnable onReply;
  private final ReplicaTurns replicas;
  private final ArrayDeque<Piece> queue = new ArrayDeque<>();
  private int requests;

  HomeErrands(
      CacheParts parts, Stock stock, RowFetcher fetcher, IntSupplier round, Runnable onReply) {
    this.parts = parts;
    this.stock = stock;
    this.fetcher = fetcher;
    this.round = round;
    this.onReply = onReply;
    this.replicas =
        new ReplicaTurns(
            parts.scheduler(),
            parts.route().replicas(),
            Long.hashCode(parts.scheduler().nowNanos()));
  }

  void add(BlockFetch blockFetch, KeyRange gap) {
    queue.addLast(new Piece(blockFetch, gap, 0));
  }

  int queued() {
    return queue.size();
  }

  boolean awaitsReplies() {
    return requests > 0;
  }

  void send(boolean evenIfFew) {
    int ownRanges = Math.ceilDiv(SITE_RANGES * replicas.count(), parts.placement().size());
    int perRequest = Math.min(RANGES_PER_REQUEST, Math.min(ownRanges, fetcher.planned.size()));
    int window = Math.min(MAX_REQUESTS, ownRanges / perRequest);
    while (requests < window
        && fetcher.planned.room() >= perRequest
        && queue.size() >= (evenIfFew ? 1 : perRequest)
        && !parts.home().isLinkDown()
        && !stock.isBusy()) {
      // Replicas that pace themselves apart leave much of a thin link idle, and crowd out reads.
      // The leader's network is for commits and the log.
      Peer replica =
          fetcher.isLinkFull()
              ? replicas.preferring(parts.home().reader())
              : replicas.next(parts.route().leader());
      if (replica == null) {
        return;
      }
      List<Piece> pieces = new ArrayList<>();
      while (pieces.size() < perRequest && !queue.isEmpty()) {
        pieces.add(queue.removeFirst());
      }
      ask(replica, pieces);
    }
  }

  private void ask(Peer replica, List<Piece> pieces) {
    requests++;
    long askedNanos = parts.scheduler().nowNanos();
    fetcher.aheadFromReplica(
        replica,
        pieces.stream().map(HomeErrands::order).toList(),
        MAX_RANGE_BYTES,
        round.getAsInt(),
        outcomes -> {
          requests--;
          if (outcomes.stream().allMatch(outcome -> outcome.rest() == null)) {
            replicas.rest(replica, askedNanos);
          }
          for (int i = 0; i < pieces.size(); i++) {
            settle(pieces.get(i), outcomes.get(i));
          }
          onReply.run();
          send(/* evenIfFew= */ false);
        });
  }

  private static Extract.Order order(Piece piece) {
    return piece.tries == 0
        ? piece.blockFetch.index.order(piece.range)
        : new Extract.Order(piece.range, Extract.Content.ROWS);
  }

  private void settle(Piece piece, RowFetcher.Outcome outcome) {
    IndexPlan index = piece.blockFetch.index;
    index.onOutcome(outcome);
    List<KeyRange> rest = outcome.rest();
    int tries = rest == null ? piece.tries + 1 : 0;
    boolean goesOn =
        tries < MAX_TRIES
            && index.share.hasRoomFor(piece.blockFetch.blockHash)
            && !stock.isCrowded(index.held.id());
    List<KeyRange> gaps =
        goesOn
            ? stock.gapsOf(index, rest == null ? List.of(piece.range) : rest, round.getAsInt())
            : List.of();
    // The last piece may be long, and so is asked for first.
    gaps.forEach(gap -> queue.addFirst(new Piece(piece.blockFetch, gap, tries)));
    piece.blockFetch.onPiece(gaps.size());
  }
}
