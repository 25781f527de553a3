package tidemark.postgres.mirror;

import tidemark.store.intake.HeapReserve;

/** The heap has run out, and giving up one table's changes has not freed it. */
final class HeapExhausted extends RuntimeException {
  static final String WHY = "this home node is short of memory";
  private static final long serialVersionUID = 1;

  private HeapExhausted() {
    super(WHY);
  }

  static void throwUnlessReserved() {
    if (!HeapReserve.tryToKeep()) {
      throw new HeapExhausted();
    }
  }
}
