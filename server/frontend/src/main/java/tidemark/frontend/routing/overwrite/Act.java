package tidemark.frontend.routing.overwrite;

import java.util.List;

/** What one statement does, as far as lost updates go. */
sealed interface Act {
  default boolean mayWriteAnything() {
    return this == Plain.ANYTHING
        || (this instanceof Write write && write.overwrites.contains(Overwrite.ANYTHING));
  }

  /**
   * It may overwrite what the transaction has read.
   *
   * @param isCounted whether its tag counts all the rows that it writes
   */
  record Write(List<Overwrite> overwrites, boolean isCounted) implements Act {
    static final Write UNREADABLE = new Write(List.of(Overwrite.ANYTHING), false);
  }

  record Savepoint(String name) implements Act {}

  record Release(String name) implements Act {}

  record RollBackTo(String name) implements Act {}

  enum Plain implements Act {
    BEGIN,
    /** Or {@code PREPARE TRANSACTION}, after which it is too late as well. */
    COMMIT,
    ROLLBACK,
    /** A text that could not be cut into statements, and so may write anything and then commit. */
    ANYTHING,
    NOTHING
  }
}
