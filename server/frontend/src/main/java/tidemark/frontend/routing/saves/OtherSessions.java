package tidemark.frontend.routing.saves;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;

/** Holds one session's updates by key against what its role has just read on other connections. */
final class OtherSessions {
  private static final int MAX_OWN_UPDATES = 64;

  /** An update by key, with a token that covers its commit once that is known. */
  private static final class OwnUpdate {
    final long id;
    final Mark.Row row;
    final long columns;
    long token = Long.MAX_VALUE;

    OwnUpdate(long id, Mark.Row row, long columns) {
      this.id = id;
      this.row = row;
      this.columns = columns;
    }
  }

  private final SessionReads reads;
  private final SharedReads shared;
  private final ArrayDeque<OwnUpdate> ownUpdates = new ArrayDeque<>(0);

  OtherSessions(SessionReads reads) {
    this.reads = reads;
    shared = reads.sweep.shared;
  }

  /**
   * @param id rises with each of the session's statements
   */
  void onSend(long id, Write write) {
    Mark.Row row = write.updatedRow();
    if (row != null) {
      ownUpdates.add(new OwnUpdate(id, row, write.replacedAmong(Rows.ALL_COLUMNS, null)));
      if (ownUpdates.size() > MAX_OWN_UPDATES) {
        ownUpdates.remove();
      }
    }
  }

  /** The row that a write updates, if another connection's read may yet refuse that. */
  private SharedReads.@Nullable RoleRow rowOf(Write write, long sentNanos) {
    Mark.Row row = write.additions() != 0 ? null : write.updatedRow();
    SharedReads.RoleRow key = row == null ? null : new SharedReads.RoleRow(reads.role, row);
    return key != null && shared.mayRefuse(key, sentNanos) ? key : null;
  }

  /** Whether a read of its row from before it was sent may be unresolved. */
  boolean areAwaitedBy(Write write, long sentNanos) {
    SharedReads.RoleRow row = rowOf(write, sentNanos);
    return row != null
        && shared.resolvedBeforeNanos(reads.sweep.nowNanos()) - sentNanos <= 0
        && shared.mayHaveUnresolvedRead(row, sentNanos);
  }

  /**
   * Null unless it replaces a value that such a read has missed. Ask {@link #areAwaitedBy} first,
   * since a mark is published just before its read counts as resolved.
   */
  @Nullable Mark markAgainst(long id, Write write, long sentNanos) {
    SharedReads.RoleRow row = rowOf(write, sentNanos);
    Mark mark = row == null ? null : shared.markOf(row, sentNanos);
    if (mark == null) {
      return null;
    }
    long replaced =
        write.replacedAmong(
            mark.missed().columns() & ~ownColumns(mark, id), reads.loggedRowOf(mark));
    return replaced == 0 || reads.hasReread(mark.onlyIn(replaced), sentNanos) ? null : mark;
  }

  /** Those that the session has assigned itself, in the missed commit or after it. */
  private long ownColumns(Mark mark, long id) {
    return ownUpdates.stream()
        .filter(
            own ->
                own.id < id && own.row.equals(mark.subject()) && own.token >= mark.missed().token())
        .mapToLong(own -> own.columns)
        .reduce(0, (one, other) -> one | other);
  }

  /** A mark of theirs has failed a write. */
  void onRefusedFor(Mark.Row row) {
    shared.onRefused(new SharedReads.RoleRow(reads.role, row), reads.sweep.nowNanos());
  }

  /** What the session has sent since it was last idle will not commit. */
  void onRollback() {
    ownUpdates.removeIf(own -> own.token == Long.MAX_VALUE);
  }

  void onIdle(long token) {
    ownUpdates.forEach(own -> own.token = Math.min(own.token, token));
  }
}
