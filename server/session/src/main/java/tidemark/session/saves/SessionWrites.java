package tidemark.session.saves;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.SavedRows;
import tidemark.passthrough.wire.StaleRows;
import tidemark.sql.imprint.Targets.Target;

/** Tells home what each of a session's statements must not change, by its {@link SessionReads}. */
public final class SessionWrites {
  /** More go home only if the statement proves to have changed their tables. */
  private static final int MAX_EARLY_ROWS = 64;

  private static final int MAX_PROBED_ROWS = 1_000;

  /** A log that is later than this has stalled, and the write may prove not to need it. */
  private static final long WRITE_PATIENCE_NANOS = 100 * Scheduler.MILLIS;

  /**
   * A message that runs statements.
   *
   * @param writes all its mutations; none if its text does not say what it does
   * @param onlyReads whether it seems to, so that it is not worth a search for marks
   * @param migrates whether it seems to change a table's definition or its files
   * @param commitsAlone whether it is a lone mutation outside a transaction block
   * @param cameNanos when the client's bytes arrived. It cannot rest on an answer from after that.
   */
  public record Message(
      List<Write> writes,
      Supplier<List<UpdateOutline>> outlines,
      boolean onlyReads,
      boolean migrates,
      boolean commitsAlone,
      long cameNanos) {}

  /** One that is on its way to run. */
  private record Sent(
      long id,
      long nanos,
      List<Write> writes,
      List<Replacement> updates,
      boolean onlyReads,
      boolean migrates,
      long cameNanos) {}

  /**
   * What a refusal with some detail would be for.
   *
   * @param mayVanish whether its row can have been written though home does not find it
   */
  private record Cause(Mark mark, boolean isOfOtherSession, boolean mayVanish) {
    static boolean mayHide(Mark mark, List<Write> writes) {
      List<Write> own =
          writes.stream().filter(it -> it.target().oid() == mark.table().oid()).toList();
      return mark.subject() instanceof Mark.Row
          && (own.isEmpty() || own.stream().anyMatch(Write::mayHideRows));
    }
  }

  private final SessionReads reads;
  private final SharedReads shared;
  private final OtherSessions others;
  private final Predicate<Target> mayReadKeysOf;
  private final ArrayDeque<Sent> underWay = new ArrayDeque<>(0);
  private final Map<String, Cause> causes = new HashMap<>(0);
  private long lastId;
  private long positionToken;

  public SessionWrites(SessionReads reads, Predicate<Target> mayReadKeysOf) {
    this.reads = reads;
    this.mayReadKeysOf = mayReadKeysOf;
    shared = reads.sweep.shared;
    others = new OtherSessions(reads);
    reads.keepMarksFor(() -> cameNanosOf(underWay.peek()));
  }

  /**
   * The note that has to go before a message; null if it needs none.
   *
   * @param asksPosition whether it is the first of those sent together that is there to write
   */
  public Note.@Nullable Suspects onSend(Message message, boolean asksPosition) {
    var _ = reads.resolveAll();
    long id = ++lastId;
    List<Replacement> updates = others.onSend(id, message.writes, message.outlines);
    Sent sent =
        new Sent(
            id,
            reads.sweep.nowNanos(),
            message.writes,
            updates,
            message.onlyReads,
            message.migrates,
            message.cameNanos);
    // These two come first, since a read's marks are published just before it counts as resolved.
    List<Long> inDoubt = tablesInDoubt(sent);
    SavedRows saved = message.commitsAlone && !inDoubt.isEmpty() ? savedRowsOf(sent) : null;
    Note.Suspects known = knownSuspectsOf(sent, Set.of());
    Note.Suspects suspects = known.doubting(inDoubt);
    // Its commit would wait a round trip for the site, and other writers of its rows with it.
    if (message.commitsAlone
        && !inDoubt.isEmpty()
        && sent.writes.stream().anyMatch(Write::locksKnownRows)) {
      suspects = suspects.awaitingReads(known.spared().containsAll(known.targets()) ? saved : null);
    }
    // The position keeps this write from passing for one that the cache's earlier reads missed.
    if (suspects.tables().isEmpty()
        && suspects.rows().isEmpty()
        && !suspects.awaitsReads()
        && !(asksPosition && followsUnresolvedRead(sent))) {
      return null;
    }
    underWay.add(sent);
    return suspects;
  }

  /**
   * What lets home judge an update without the site; null if it cannot. Only the first of a
   * pipeline has any, since each would wait for a seal and one round trip does for all.
   */
  private @Nullable SavedRows savedRowsOf(Sent sent) {
    Write write = sent.writes.size() == 1 && underWay.isEmpty() ? sent.writes.getFirst() : null;
    List<byte[]> keys = write == null ? null : write.updatedKeys();
    LogSight sight = reads.sweep.backend.sight(0, Read.MAX_STALENESS_NANOS);
    if (write == null
        || keys == null
        || keys.size() > MAX_EARLY_ROWS
        || sight == null
        || !Misses.isServed(write.target(), sight)
        || !write.target().table().equals(sight.catalog().tableOfIndex(write.target().id()))) {
      return null;
    }
    long afterTs = Math.min(sight.closedTs(), shared.lowestLabelIn(sight.history()));
    // The sweep gives up on a read that an open transaction still holds.
    for (SiteRead read : reads.unresolved()) {
      afterTs = Math.min(afterTs, read.history().equals(sight.history()) ? read.throughTs() : 0);
    }
    return new SavedRows(sight.epoch(), afterTs, write.target().id(), keys);
  }

  /** Whether a read of any of the cache's sessions from before it has yet to be resolved. */
  private boolean followsUnresolvedRead(Sent sent) {
    return shared.resolvedBeforeNanos(reads.sweep.nowNanos()) - sent.nanos <= 0;
  }

  /** Whether an unresolved read may yet give a reason to refuse its own mutations. */
  private boolean awaitsReads(Sent sent) {
    return !tablesInDoubt(sent).isEmpty();
  }

  private List<Long> tablesInDoubt(Sent sent) {
    List<Long> tables = new ArrayList<>(0);
    for (Replacement update : sent.updates) {
      if (others.areAwaitedBy(update, sent.nanos)) {
        tables.add(update.table().oid());
      }
    }
    for (Write write : sent.writes) {
      if (reads.unresolved().stream().anyMatch(read -> !write.spares(read))) {
        tables.add(write.target().oid());
      }
    }
    return tables;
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

  /**
   * Lets a statement run that home holds for the reads before it; null while it is to wait. Without
   * the log it runs all the same. Those reads may then count a migration as missed, and a write is
   * rechecked before its commit.
   */
  public Note.@Nullable Recheck release(long id, long waitedNanos, boolean mayWait) {
    Sent sent = skipTo(id);
    var _ = reads.resolveAll();
    if (sent != null
        && mayWait
        && (sent.migrates
            ? followsUnresolvedRead(sent)
            : waitedNanos < WRITE_PATIENCE_NANOS && awaitsReads(sent))) {
      shared.hurrySweeps();
      return null;
    }
    return new Note.Recheck(
        List.of(),
        false,
        sent == null || sent.migrates
            ? List.of()
            : underWay.stream().map(each -> suspectsOf(each, Set.of())).toList());
  }

  /**
   * Null until the reads that bear on the statement have been resolved.
   *
   * @param mayWait whether there is also time for the log to show who has deleted a stale row
   */
  public Note.@Nullable Recheck recheck(Note.Touched touched, boolean mayWait) {
    Sent sent = skipTo(touched.id());
    boolean awaitsOthers =
        underWay.stream()
            .anyMatch(
                each -> each.updates.stream().anyMatch(it -> others.areAwaitedBy(it, each.nanos)));
    if (awaitsOthers) {
      shared.hurrySweeps();
    }
    Set<Long> tables = Set.copyOf(touched.tables());
    if (awaitsOthers
        || (!reads.resolveAll()
            && reads.unresolved().stream()
                .anyMatch(read -> tables.stream().anyMatch(it -> read.tableWithOid(it) != null)))) {
      return null;
    }
    List<Write> writes = sent != null && touched.isTagExact() ? sent.writes : List.of();
    List<Mark> marks =
        unspared(
            reads.marksAt(cameNanosOf(sent)).filter(mark -> tables.contains(mark.table().oid())),
            writes);
    // This is asked first, so that the marks are brought up to at least that position.
    boolean isLogBehind = !reads.hasLogThrough(positionToken);
    List<Cause> found = causesAmong(marks, writes, sent);
    if (mayWait && isLogBehind && found.stream().anyMatch(Cause::mayVanish)) {
      return null;
    }
    List<Note.Suspects> later =
        underWay.stream()
            .filter(each -> each.id > touched.id())
            .map(each -> suspectsOf(each, tables))
            .toList();
    Function<Mark, Mark.Presence> presence =
        mark -> isLogBehind ? Mark.Presence.UNKNOWN : reads.presenceOf(mark);
    return new Note.Recheck(toProbe(found, presence), false, later);
  }

  /** When the client's bytes of a statement that is under way arrived. */
  public long cameNanosOf(long id) {
    return cameNanosOf(skipTo(id));
  }

  private long cameNanosOf(@Nullable Sent sent) {
    return sent == null ? reads.sweep.nowNanos() : sent.cameNanos;
  }

  /**
   * @param sideTables those that the statement is expected to change besides its own
   */
  private Note.Suspects suspectsOf(Sent sent, Set<Long> sideTables) {
    List<Long> inDoubt = tablesInDoubt(sent);
    return knownSuspectsOf(sent, sideTables).doubting(inDoubt);
  }

  /** They would be all if the unresolved reads proved to have got none of its own rows wrong. */
  private Note.Suspects knownSuspectsOf(Sent sent, Set<Long> sideTables) {
    List<Long> targets = sent.writes.stream().map(it -> it.target().oid()).distinct().toList();
    Set<Long> tables = new LinkedHashSet<>();
    Set<Long> spared = new HashSet<>(targets);
    LongConsumer doubt =
        table -> {
          tables.add(table);
          spared.remove(table);
        };
    Map<Long, Set<Long>> partitions = new HashMap<>(0);
    for (SiteRead read : reads.unresolved()) {
      read.forEachTable(
          table -> {
            tables.add(table.oid());
            addPartitions(table, partitions);
          });
    }
    List<Mark> expected = new ArrayList<>();
    reads
        .marksAt(sent.cameNanos)
        .forEach(
            mark -> {
              long table = mark.table().oid();
              addPartitions(mark.table(), partitions);
              boolean isTarget = targets.contains(table);
              boolean isExpected =
                  targets.isEmpty() ? !sent.onlyReads : isTarget || sideTables.contains(table);
              if (isExpected) {
                expected.add(mark);
              }
              if (!isExpected || isTarget) {
                tables.add(table);
              }
            });
    List<Mark> marks = unspared(expected.stream(), sent.writes);
    if (marks.size() > MAX_EARLY_ROWS) {
      marks.forEach(mark -> doubt.accept(mark.table().oid()));
      marks = List.of();
    }
    List<Cause> found = causesAmong(marks, sent.writes, sent);
    if (found.size() > MAX_EARLY_ROWS) {
      found.forEach(cause -> doubt.accept(cause.mark.table().oid()));
      found = List.of();
    }
    return new Note.Suspects(
        sent.id,
        List.copyOf(tables),
        targets,
        targets.stream().filter(spared::contains).toList(),
        toProbe(found, _ -> Mark.Presence.OPEN),
        partitions,
        sent.migrates && followsUnresolvedRead(sent),
        null);
  }

  /** A stale row can leave its table with its partition, and only the site knows where it was. */
  private static void addPartitions(Target table, Map<Long, Set<Long>> all) {
    if (!table.partitions().isEmpty()) {
      all.merge(
          table.oid(),
          table.partitions(),
          (one, other) ->
              one.equals(other)
                  ? one
                  : Stream.concat(one.stream(), other.stream()).collect(Collectors.toSet()));
    }
  }

  /** Leaves the marks that some write may hit, and all of the tables that none names. */
  private static List<Mark> unspared(Stream<Mark> marks, List<Write> writes) {
    return marks
        .<Mark>mapMulti(
            (mark, keep) -> {
              boolean isNamed = false;
              for (Write write : writes) {
                if (write.target().oid() == mark.table().oid()) {
                  isNamed = true;
                  if (!write.spares(mark)) {
                    keep.accept(write.narrow(mark));
                  }
                }
              }
              if (!isNamed) {
                keep.accept(mark);
              }
            })
        .toList();
  }

  /** Those of its own marks that still hold, and those of other sessions. */
  private List<Cause> causesAmong(List<Mark> marks, List<Write> writes, @Nullable Sent sent) {
    long cameNanos = cameNanosOf(sent);
    List<Mark> stale =
        marks.stream()
            .filter(shared::wasMissed)
            .map(reads::upToDate)
            .filter(mark -> reads.isStaleAt(mark, cameNanos))
            .toList();
    List<Cause> found = new ArrayList<>();
    for (Mark mark : stale) {
      Mark probed = stale.size() > MAX_PROBED_ROWS ? mark.widened(positionToken) : mark;
      found.add(new Cause(probed, false, Cause.mayHide(probed, writes)));
    }
    if (sent != null) {
      for (Replacement update : sent.updates) {
        // Among all of a table's rows, some may always have been hidden from this session.
        others
            .marksAgainst(sent.id, update, cameNanos)
            .filter(shared::wasMissed)
            .map(reads::upToDate)
            .map(it -> new Cause(it, true, update.key() != null && Cause.mayHide(it, sent.writes)))
            .forEach(found::add);
      }
    }
    return found;
  }

  private List<StaleRows> toProbe(List<Cause> found, Function<Mark, Mark.Presence> presence) {
    Set<StaleRows> all = new LinkedHashSet<>();
    for (Cause cause : found) {
      List<StaleRows> rows =
          cause.mark.toProbe(
              cause.mayVanish ? presence.apply(cause.mark) : Mark.Presence.KEPT,
              mayReadKeysOf.test(cause.mark.table()));
      if (causes.size() < 16 * MAX_PROBED_ROWS) {
        rows.forEach(each -> causes.putIfAbsent(each.detail(), cause));
      }
      all.addAll(rows);
    }
    return List.copyOf(all);
  }

  /** Gives the table whose row has failed a statement, if the detail is known. */
  public @Nullable Target onRefused(String detail) {
    others.onRollback();
    Cause cause = causes.get(detail);
    if (cause == null) {
      return null;
    }
    reads.onRefusedFor(cause.mark);
    if (cause.isOfOtherSession) {
      others.onRefusedFor(cause.mark);
    }
    return cause.mark.table();
  }

  /** PostgreSQL has answered all that was sent, and is outside a transaction. */
  public void onIdle(long token) {
    underWay.clear();
    causes.clear();
    others.onIdle(token);
  }
}
