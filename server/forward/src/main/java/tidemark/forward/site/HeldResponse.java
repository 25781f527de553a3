package tidemark.forward.site;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import tidemark.forward.link.Piece;

/**
 * Lets the pieces of a response go, in order, once the site reflects the tokens that cover them.
 */
final class HeldResponse {
  private final ForwardPort.Floors floors;
  private final Consumer<Piece> onRelease;
  private final ArrayDeque<Piece> held = new ArrayDeque<>();
  private long released;
  private long reflected;
  private long token;

  HeldResponse(ForwardPort.Floors floors, Consumer<Piece> onRelease) {
    this.floors = floors;
    this.onRelease = onRelease;
  }

  /** Covers what has been released; 0 if that needed none. */
  long token() {
    return token;
  }

  void add(Piece piece) {
    if (!(piece instanceof Piece.Covered covered)) {
      held.add(piece);
      release();
    } else if (covered.token() == 0) {
      onReflected(covered);
    } else {
      floors.raise(covered.token(), () -> onReflected(covered));
    }
  }

  void drop() {
    held.clear();
  }

  private void onReflected(Piece.Covered covered) {
    reflected = Math.max(reflected, covered.pieces());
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
