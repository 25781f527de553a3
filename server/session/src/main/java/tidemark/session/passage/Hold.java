package tidemark.session.passage;

import org.jspecify.annotations.Nullable;

/** What PostgreSQL holds of a session, as far as its replies have shown. */
enum Hold {
  /** Nothing, and the session has no pipe. */
  CLOSED,
  /** Only what is under way. Another connection would do as well for what follows. */
  LOAN,
  TRANSACTION,

  /** Something that no other connection could have, such as a lock or a temporary table. */
  PIN,
  PIN_AND_TRANSACTION;

  enum Event {
    OPENED,
    /** A ReadyForQuery inside a transaction. */
    READY_INSIDE,
    READY_OUTSIDE,
    /** Home's note before a ReadyForQuery outside a transaction says so. */
    PINNED,
    UNPINNED
  }

  /** The table of transitions. Besides, the pipe may close in any state. */
  Hold after(Event event) {
    @Nullable Hold next =
        switch (event) {
          case OPENED -> this == CLOSED ? LOAN : null;

          case READY_INSIDE -> this == CLOSED ? null : of(isPinned(), true);
          case READY_OUTSIDE -> this == CLOSED ? null : of(isPinned(), false);
          case PINNED, UNPINNED ->
              this == CLOSED ? null : of(event == Event.PINNED, isInTransaction());
        };
    if (next == null) {
      throw new IllegalStateException(event + " in the state " + this);
    }
    return next;
  }

  private static Hold of(boolean isPinned, boolean isInTransaction) {
    return isPinned
        ? (isInTransaction ? PIN_AND_TRANSACTION : PIN)
        : (isInTransaction ? TRANSACTION : LOAN);
  }

  boolean isPinned() {
    return this == PIN || this == PIN_AND_TRANSACTION;
  }

  boolean isInTransaction() {
    return this == TRANSACTION || this == PIN_AND_TRANSACTION;
  }
}
