package tidemark.frontend.routing.saves;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.StaleRows;
import tidemark.sql.imprint.Targets.Target;

/** Tells home what each of a session's statements must not change, by its {@link SessionReads}. */
public final class SessionWrites {
  /** More go home only if the statement proves to have changed their tables. */
  private static final int MAX_EARLY_ROWS = 64;

  private static final int MAX_PROBED_ROWS = 1_000;
  private static final int MAX_OWN_UPDATES = 64;

  /**
   * A statement that is on its way.
   *
   * @param write null if its text does not say what it does
   * @param onlyReads whether it seems to, so that it is not worth a search for marks
   */
  private record Sent(long id, long nanos, @Nullable Write write, boolean onlyReads) {}

  /** An update by key, with a token that covers its commit. */
  private static final class OwnUpdate {
    final long id;
    final Mark.Row row;
    long token = Long.MAX_VALUE;

    OwnUpdate(long id, Mark.Row row) {
      this.id = id;
      this.row = row;
    }
  }

  /**
   * What a refusal with some detail would be for.
   *
   * @param sharedRow null unless the stale read was another session's
   */
  private record Cause(Target table, SharedReads.@Nullable RoleRow sharedRow) {}

  private final SessionReads reads;
  private final SharedReads shared;
  private final ArrayDeque<Sent> underWay = new ArrayDeque<>(0);
  private final ArrayDeque<OwnUpdate> ownUpdates = new ArrayDeque<>(0);
  private final Map<String, Cause> causes = new HashMap<>(0);
  private long lastId;
  private long positionToken;

  public SessionWrites(SessionReads reads) {
    this.reads = reads;
    shared = reads.sweep.shared;
  }

  /**
   * The note that has to go before a statement; null if it needs none.
   *
   * @param asksPosition whether it is the first of those sent together that is there to write
   */
  public Note.@Nullable Suspects onSend(
      @Nullable Write write, boolean onlyReads, boolean asksPosition) {
    var _ = reads.resolveAll();
    Sent sent = new Sent(++lastId, reads.sweep.nowNanos(), write, onlyReads);
    Note.Suspects suspects = suspectsOf(sent, Set.of());
    Mark.Row row = write == null ? null : write.updatedRow();
    if (row != null) {
      ownUpdates.add(new OwnUpdate(sent.id, row));
      if (ownUpdates.size() > MAX_OWN_UPDATES) {
        ownUpdates.remove();
      }
    }
    // The position keeps this write from passing for one that the cache's earlier reads missed.
    if (suspects.tables().isEmpty()
        && suspects.rows().isEmpty()
        && !(asksPosition && shared.resolvedBeforeNanos(sent.nanos) - sent.nanos <= 0)) {
      return null;
    }
    underWay.add(sent);
    return suspects;
  }

  /** The session has sent a statement that may change the catalog. */
  public void onMigration() {
    shared.onMigration(reads.sweep.nowNanos());
  }

  public void onPosition(Note.Position position) {
    positionToken = position.token();
    Sent sent = skipTo(position.id());
    if (sent != null) {
      shared.onPosition(sent.nanos, position.token());
    }
  }

  /** The last that home has given it, which covers all that its earlier reads can have missed. */
  public long positionToken() {
    return positionToken;
  }

  /** Null if a deferred trigger has brought back a statement that has had its answer. */
  private @Nullable Sent skipTo(long id) {
    while (!underWay.isEmpty() && underWay.element().id < id) {
      underWay.remove();
    }
    return underWay.isEmpty() || underWay.element().id != id ? null : underWay.element();
  }

  /** Null until the reads that bear on the statement have been resolved. */
  public Note.@Nullable Recheck recheck(Note.Touched touched) {
    Sent sent = skipTo(touched.id());
    long nowNanos = reads.sweep.nowNanos();
    boolean awaitsOthers = underWay.stream().anyMatch(each -> awaitsOthers(each, nowNanos));
    if (awaitsOthers) {
      shared.hurrySweeps();
    }
    if (!reads.resolveAll() || awaitsOthers) {
      return null;
    }
    Set<Long> tables = Set.copyOf(touched.tables());
    Write write = sent != null && touched.isTagExact() ? sent.write : null;
    long nanos = sent == null ? nowNanos : sent.nanos;
    List<Mark> marks =
        unspared(liveMarks(nanos).filter(mark -> tables.contains(mark.table().oid())), write);
    List<StaleRows> rows = toProbe(stillStale(marks));
    if (sent != null) {
      rows.addAll(othersRows(sent));
    }
    List<Note.Suspects> later =
        underWay.stream()
            .filter(each -> each.id > touched.id())
            .map(each -> suspectsOf(each, tables))
            .toList();
    return new Note.Recheck(rows, false, later);
  }

  /**
   * @param sideTables those that the statement is expected to change besides its own
   */
  private Note.Suspects suspectsOf(Sent sent, Set<Long> sideTables) {
    Write write = sent.write;
    long target = write == null ? 0 : write.target().oid();
    Set<Long> tables = new LinkedHashSet<>();
    boolean isSpared = write != null && !awaitsOthers(sent, reads.sweep.nowNanos());
    if (write != null && !isSpared) {
      tables.add(target);
    }
    for (SiteRead read : reads.unresolved()) {
      for (int id : read.tables()) {
        Target table = read.targets().ofTable(id);
        if (table != null) {
          tables.add(table.oid());
          isSpared = isSpared && write != null && (table.oid() != target || spares(write, read));
        }
      }
    }
    List<Mark> expected = new ArrayList<>();
    liveMarks(sent.nanos)
        .forEach(
            mark -> {
              long table = mark.table().oid();
              boolean isExpected =
                  write == null ? !sent.onlyReads : table == target || sideTables.contains(table);
              if (isExpected) {
                expected.add(mark);
              }
              if (!isExpected || table == target) {
                tables.add(table);
              }
            });
    List<Mark> marks = unspared(expected.stream(), write);
    if (marks.size() > MAX_EARLY_ROWS) {
      marks.forEach(mark -> tables.add(mark.table().oid()));
      return new Note.Suspects(sent.id, List.copyOf(tables), target, false, List.of());
    }
    List<StaleRows> rows = toProbe(stillStale(marks));
    rows.addAll(othersRows(sent));
    return new Note.Suspects(sent.id, List.copyOf(tables), target, isSpared, rows);
  }

  private static boolean spares(Write write, SiteRead unresolved) {
    return (write.additions() != 0
            && !write.mayInsert()
            && write.isExempt(Criteria.of(unresolved.extent().sql()).columnsIn(write.target())))
        || !unresolved.mayHaveRowsOf(write);
  }

  private Stream<Mark> liveMarks(long nanos) {
    return reads.marks().filter(mark -> !reads.isExpired(mark, nanos));
  }

  /** Where the log cannot name the stale rows, a write of one row names the one that matters. */
  private static List<Mark> unspared(Stream<Mark> marks, @Nullable Write write) {
    if (write == null) {
      return marks.toList();
    }
    Mark.Row row = write.updatedRow();
    return marks
        .filter(mark -> !write.spares(mark))
        .map(
            mark ->
                row != null && mark.subject().equals(new Mark.Unnamed(row.table(), null))
                    ? mark.of(row)
                    : mark)
        .toList();
  }

  private List<Mark> stillStale(List<Mark> marks) {
    return marks.stream()
        .filter(
            mark ->
                reads.isOfOpenTransaction(mark.read().transaction())
                    || !reads.hasReread(mark, loggedRowOf(mark)))
        .toList();
  }

  private byte @Nullable [] loggedRowOf(Mark mark) {
    LogSight sight = reads.sweep.backend.sight(0, Read.MAX_STALENESS_NANOS);
    return sight != null && mark.subject() instanceof Mark.Row row
        ? sight.lastVersionOf(row.table(), row.key(), mark.missed().commitTs() - 1)
        : null;
  }

  private List<StaleRows> toProbe(Collection<Mark> marks) {
    Set<StaleRows> rows = new LinkedHashSet<>();
    for (Mark mark : marks) {
      Mark probed =
          marks.size() > MAX_PROBED_ROWS
              ? new Mark(
                  mark.table(),
                  new Mark.Unnamed(mark.table().id(), null),
                  Mark.Missed.anythingThrough(positionToken),
                  mark.read(),
                  false)
              : mark;
      rows.add(toProbe(probed, null));
    }
    return new ArrayList<>(rows);
  }

  private StaleRows toProbe(Mark mark, SharedReads.@Nullable RoleRow sharedRow) {
    StaleRows rows = mark.toProbe();
    causes.putIfAbsent(rows.detail(), new Cause(mark.table(), sharedRow));
    return rows;
  }

  /** The row that a statement updates, if another connection's read may yet refuse that. */
  private SharedReads.@Nullable RoleRow sharedRowOf(Sent sent) {
    Write write = sent.write;
    Mark.Row row = write == null || write.additions() != 0 ? null : write.updatedRow();
    SharedReads.RoleRow key = row == null ? null : new SharedReads.RoleRow(reads.role, row);
    return key != null && shared.mayRefuse(key, sent.nanos) ? key : null;
  }

  private boolean awaitsOthers(Sent sent, long nowNanos) {
    SharedReads.RoleRow row = sharedRowOf(sent);
    return row != null
        && shared.resolvedBeforeNanos(nowNanos) - sent.nanos <= 0
        && shared.mayHaveUnresolvedRead(row, sent.nanos);
  }

  /**
   * Ask {@link #awaitsOthers} first, since a read is published just before it counts as resolved.
   */
  private List<StaleRows> othersRows(Sent sent) {
    SharedReads.RoleRow row = sharedRowOf(sent);
    Mark mark = row == null ? null : shared.markOf(row, sent.nanos);
    if (mark == null || sent.write == null || hasCommitted(mark, sent)) {
      return List.of();
    }
    byte[] logged = loggedRowOf(mark);
    return sent.write.mayReplace(mark.missed().columns(), logged) && !reads.hasReread(mark, logged)
        ? List.of(toProbe(mark, row))
        : List.of();
  }

  /** Whether the missed commit is the session's own, or one that it has already written over. */
  private boolean hasCommitted(Mark mark, Sent sent) {
    return ownUpdates.stream()
        .anyMatch(
            own ->
                own.id < sent.id
                    && own.row.equals(mark.subject())
                    && own.token >= mark.missed().token());
  }

  /** A statement has been run without an error. */
  public void onWritten(Write write) {
    reads.onWritten(write.target().id());
  }

  /** Gives the name of the table whose row has failed a statement, if the detail is known. */
  public @Nullable String onRefused(String detail) {
    ownUpdates.removeIf(own -> own.token == Long.MAX_VALUE);
    Cause cause = causes.get(detail);
    if (cause == null) {
      return null;
    }
    reads.onRefused(cause.table.id());
    if (cause.sharedRow != null) {
      shared.onRefused(cause.sharedRow, reads.sweep.nowNanos());
    }
    return cause.table.fullName();
  }

  /** PostgreSQL has answered all that was sent, and is outside a transaction. */
  public void onIdle(long token) {
    underWay.clear();
    causes.clear();
    ownUpdates.forEach(own -> own.token = Math.min(own.token, token));
  }
}
