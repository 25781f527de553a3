package tidemark.forward.site;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import tidemark.forward.floor.SiteFloors.Reach;
import tidemark.forward.link.Piece;

/**
 * Lets the pieces of a response go, in order, once the site reflects the tokens that cover them or
 * has had its time to.
 */
final class HeldResponse {
  private final ForwardPort.Floors floors;
  private final Consumer<Piece> onRelease;
  private final ArrayDeque<Piece> held = new ArrayDeque<>();
  private long released;
  private long reflected;
  private long token;
  private Reach reach = Reach.ALL_READS;

  HeldResponse(ForwardPort.Floors floors, Consumer<Piece> onRelease) {
    this.floors = floors;
    this.onRelease = onRelease;
  }

  /** Covers what has been released; 0 if that needed none. */
  long token() {
    return token;
  }

  /** Which of the site's reads reflect that token. */
  Reach reach() {
    return reach;
  }

  void add(Piece piece) {
    if (!(piece instanceof Piece.Covered covered)) {
      held.add(piece);
      release();
    } else if (covered.token() == 0) {
      onReflected(covered, Reach.ALL_READS);
    } else {
      floors.raise(covered.token(), reached -> onReflected(covered, reached));
    }
  }

  void drop() {
    held.clear();
  }

  private void onReflected(Piece.Covered covered, Reach reached) {
    if (covered.pieces() > reflected) {
      reflected = covered.pieces();
      reach = reached;
    }
    token = Math.max(token, covered.token());
    release();
  }

  private void release() {
    while (!held.isEmpty() && (released < reflected || !held.getFirst().needsToken())) {
      released++;
      onRelease.accept(held.removeFirst());
    }
  }
}
