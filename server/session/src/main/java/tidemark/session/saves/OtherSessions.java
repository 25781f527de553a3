package tidemark.session.saves;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.session.saves.SharedReads.KeyedReads;
import tidemark.sql.imprint.Targets.Target;

/** Holds one session's updates by key against what its role has just read on other connections. */
final class OtherSessions {
  private static final int MAX_OWN_UPDATES = 64;

  /** An update, with a token that covers its commit once that is known. */
  private static final class OwnUpdate {
    final long id;
    final long table;
    final byte @Nullable [] key;
    final long columns;
    long token = Long.MAX_VALUE;

    OwnUpdate(long id, Replacement update) {
      this.id = id;
      table = update.table().oid();
      key = update.key();
      columns = update.replacedAmong(Rows.ALL_COLUMNS, null);
    }

    boolean mayHaveChanged(Mark mark) {
      return table == mark.table().oid() && (key == null || Arrays.equals(key, mark.key()));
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
   * Notes a message, and gives its updates by key.
   *
   * @param id rises with each of the session's statements
   * @param outlines they stand in where the writes do not tell their rows
   */
  List<Replacement> onSend(long id, List<Write> writes, Supplier<List<UpdateOutline>> outlines) {
    List<Replacement> all = new ArrayList<>(1);
    writes.forEach(write -> all.addAll(write.replacements()));
    if (writes.isEmpty() || writes.stream().anyMatch(Write::hidesKeys)) {
      for (UpdateOutline outline : outlines.get()) {
        Target table = tableOf(outline);
        if (table != null && outline.namesKeyOf(table.table()) && !areKeysTold(table, writes)) {
          List<Write> own = writes.stream().filter(it -> it.target().oid() == table.oid()).toList();
          all.add(new Replacement.OfColumns(table, outline.assigned(), own));
        }
      }
    }
    for (Replacement update : all) {
      ownUpdates.add(new OwnUpdate(id, update));
      if (ownUpdates.size() > MAX_OWN_UPDATES) {
        ownUpdates.remove();
      }
    }
    return all;
  }

  private @Nullable Target tableOf(UpdateOutline outline) {
    return outline.schemas().stream()
        .map(schema -> shared.find(reads.role, schema, outline.table()))
        .filter(Objects::nonNull)
        .findFirst()
        .map(found -> found.table)
        .orElse(null);
  }

  private static boolean areKeysTold(Target table, List<Write> writes) {
    return !writes.isEmpty()
        && writes.stream().noneMatch(it -> it.hidesKeys() && it.target().oid() == table.oid());
  }

  private @Nullable KeyedReads readsOf(Target table) {
    return shared.find(reads.role, table.schema(), table.name());
  }

  /** Whether a read of its rows from before it was sent may be unresolved. */
  boolean areAwaitedBy(Replacement update, long sentNanos) {
    KeyedReads keyed = readsOf(update.table());
    return keyed != null && shared.mayAwait(keyed, update.key(), sentNanos, reads.sweep.nowNanos());
  }

  /**
   * The marks of such reads in which it may replace a missed value. Ask {@link #areAwaitedBy}
   * first, since a mark is published just before its read counts as resolved.
   */
  Stream<Mark> marksAgainst(long id, Replacement update, long cameNanos) {
    KeyedReads keyed = readsOf(update.table());
    return keyed == null
        ? Stream.empty()
        : keyed
            .marksOf(update.key(), cameNanos)
            .filter(update::mayChange)
            .filter(it -> isUndone(it, id, update, cameNanos));
  }

  private boolean isUndone(Mark mark, long id, Replacement update, long cameNanos) {
    boolean isSame = mark.table().table().equals(update.table().table());
    long missed = isSame ? mark.missed().columns() : Rows.ALL_COLUMNS;
    long replaced =
        update.replacedAmong(
            missed & ~ownColumns(mark, id), isSame ? reads.loggedRowOf(mark) : null);
    return replaced != 0 && !reads.hasReread(mark.onlyIn(replaced), cameNanos);
  }

  /** Those that the session has assigned itself, in the missed commit or after it. */
  private long ownColumns(Mark mark, long id) {
    long missedTs = mark.missed().token() != 0 ? mark.missed().token() : mark.missed().commitTs();
    return ownUpdates.stream()
        .filter(own -> own.id < id && own.token >= missedTs && own.mayHaveChanged(mark))
        .mapToLong(own -> own.columns)
        .reduce(0, (one, other) -> one | other);
  }

  /** A mark of theirs has failed a write. */
  void onRefusedFor(Mark mark) {
    KeyedReads keyed = readsOf(mark.table());
    if (keyed != null) {
      keyed.onRefused(Objects.requireNonNull(mark.key()), reads.sweep.nowNanos());
    }
  }

  /** What the session has sent since it was last idle will not commit. */
  void onRollback() {
    ownUpdates.removeIf(own -> own.token == Long.MAX_VALUE);
  }

  void onIdle(long token) {
    ownUpdates.forEach(own -> own.token = Math.min(own.token, token));
  }
}
