package tidemark.frontend.routing.overwrite;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/**
 * What a client may still hold of a {@link Miss}, and which writes that forbids. In the read's own
 * transaction, a write is forbidden unless it is proved independent.
 *
 * <p>Later the connection may serve other requests, and a retry has to succeed. But ORMs keep their
 * first copy, so neither a refusal nor a second read alone lets the stale value be written back.
 */
final class StaleCopy {
  /** For so long after a refusal, a write with no read before it counts as the same one again. */
  private static final long RESENDING_NANOS = 10 * Scheduler.SECONDS;

  /** For so long a first copy is taken to outlive a second read. */
  private static final long OUTLIVING_NANOS = 60 * Scheduler.SECONDS;

  private static final int MAX_REFUSED_WRITES = 8;
  private static final int MAX_REFUSED_ROWS = 256;

  private enum Stage {
    HELD,
    REFUSED,
    READ_AGAIN,
    GONE
  }

  /** It is replaced only by one that knows more of its keys. */
  Miss miss;

  /** Whether it stands for rows that have left a list, and were too many to keep apart. */
  private final boolean isOfManyLostRows;

  private Stage stage = Stage.HELD;
  private Stage afterRead = Stage.READ_AGAIN;
  private long stageNanos;

  /** Only a read of a higher number moves it on. */
  private long lastRead;

  /** Of many rows, a refusal tells the client only of those that it wrote. */
  private final Map<Map<String, Set<Object>>, Long> refusedRows = new LinkedHashMap<>(0);

  /** The hashes of the last writes that were refused for it. */
  private Set<Integer> refusedWrites = Set.of();

  /** What those gave that may have been its own values, as far as the site can tell. */
  private Set<Integer> refusedSpellings = Set.of();

  /** Whether it has caused just one refusal, of an update of a row that had left its list. */
  private boolean wasRefusedForLostRow;

  private long readBeforeRefusal;

  /** The rows of the last refusal for an unknown miss, until the next write. */
  private @Nullable Map<String, Set<Object>> told;

  /**
   * @param writes those of the refused transaction
   * @param lastRead the number of the session's last read before it
   */
  record Refusal(List<Overwrite> writes, long lastRead, long nanos) {}

  private StaleCopy(Miss miss, long number, boolean isOfManyLostRows) {
    this.miss = miss;
    this.isOfManyLostRows = isOfManyLostRows;
    lastRead = number;
  }

  /** For all that one read has missed. */
  static List<StaleCopy> allOf(List<Miss> misses, long number) {
    boolean areSummedUp = misses.stream().anyMatch(miss -> miss.kind() == Miss.Kind.MANY);
    return misses.stream()
        .map(miss -> new StaleCopy(miss, number, areSummedUp && miss.knowsSeveralLostRows()))
        .toList();
  }

  /**
   * False only for other tables, other rows by their keys, sums, and writes that check themselves.
   *
   * @param isSpared whether the log shows that no missed commit has touched some rows
   */
  boolean mayDecide(
      Overwrite write, boolean isOfItsTransaction, Predicate<Map<String, Set<Object>>> isSpared) {
    Layout table = miss.table();
    Map<String, Set<Object>> rows = write.rows();
    if (!write.mayBeOf(table)
        || (!isOfItsTransaction
            && (write.kind() == Overwrite.Kind.DEFINE
                || (miss.reading().onlyCounts() && !write.deletes())))) {
      return false;
    } else if (write.kind() == Overwrite.Kind.INSERT) {
      boolean mayRestoreKey =
          miss.kind() != Miss.Kind.CHANGED
              && miss.kind() != Miss.Kind.APPEARED
              && table.hasKey()
              && mayHaveItsKey(rows)
              && miss.mayCover(rows);
      return (decidesInserts(isOfItsTransaction)
              && Conditions.mayMeet(rows, miss.reading().selected()))
          || (mayRestoreKey && !isSpared.test(rows));
    }
    return ((isOfItsTransaction && miss.kind() != Miss.Kind.CHANGED)
            ? Conditions.mayMeet(rows, miss.keys())
            : Conditions.mayMeet(rows, miss.rows()))
        && miss.mayCover(rows)
        && (!write.onlyAddsAfter(miss.reading()) || write.putsBack(miss))
        && !write.checks(miss)
        && (isOfItsTransaction || !write.claims(miss))
        && !isSpared.test(rows)
        && !isSpared.test(miss.keys());
  }

  private boolean mayHaveItsKey(Map<String, Set<Object>> rows) {
    return !rows.containsValue(Set.of()) && Conditions.mayMeet(rows, miss.keys());
  }

  private boolean decidesInserts(boolean isOfItsTransaction) {
    return isOfItsTransaction
        ? miss.inserts() != Miss.Inserts.NONE
        : miss.inserts() == Miss.Inserts.ALL;
  }

  /** For a write of a later transaction that it {@link #mayDecide}. */
  boolean stillForbids(Overwrite write, Load load, Rereads rereads, long nowNanos) {
    Rereads.Asking asking = load.asking();
    follow(asking, rereads);
    if (told != null && asking == null && load.wasAskedAfter(readBeforeRefusal, miss.table())) {
      stage = Stage.GONE;
    }
    // A client that writes without reading would otherwise be refused for each row of the table.
    if (told != null && !miss.hasKeysOfLog() && !repeatsRefused(write, load, rereads)) {
      stage = rereads.lastOf(seenBy(write), told, readBeforeRefusal) == null ? Stage.GONE : stage;
      told = null;
    }
    Long rowRefusedNanos = refusedRows.get(miss.table().keysIn(write.rows()));
    if (rowRefusedNanos != null && isOfManyLostRows && isRetry(write, load, rereads)) {
      return false;
    }
    Stage now = rowRefusedNanos != null && stage == Stage.HELD ? Stage.REFUSED : stage;
    long sinceNanos = now == stage ? stageNanos : Objects.requireNonNull(rowRefusedNanos);
    // An empty answer is all that an insert, or a retry, can have of a row that has gone.
    Rereads.Demand demand =
        (stage == Stage.HELD || awaitsLostRow()) && write.kind() != Overwrite.Kind.UPDATE
            ? Rereads.Demand.KEY
            : demand();
    Rereads.Reread ofWritten = rereads.lastOf(seenBy(write), write.rows(), lastRead, demand);
    if (ofWritten != null && stage != Stage.GONE && stage != Stage.READ_AGAIN) {
      now = rowRefusedNanos == null ? afterRead : Stage.GONE;
      sinceNanos = ofWritten.nanos;
    } else if (asking != null && restsOnNewerList(write, asking, now)) {
      now = afterRead;
      sinceNanos = asking.nanos;
    }
    long ageNanos = nowNanos - sinceNanos;
    return switch (now) {
      case HELD -> true;
      case REFUSED ->
          ageNanos < RESENDING_NANOS
              ? (mayBeResent(write, load) || repeatsRefused(write, load, rereads))
              : (ageNanos < OUTLIVING_NANOS && isResent(write));
      case READ_AGAIN ->
          ageNanos < OUTLIVING_NANOS
              && ((ofWritten == null && write.namesRowGoneFrom(miss))
                  || mayBeFirstCopy(
                      write,
                      ofWritten == null || miss.kind() == Miss.Kind.CHANGED || !load.isSettled()
                          ? miss
                          : rereads.withoutCurrentValues(miss, ofWritten)));
      case GONE -> false;
    };
  }

  /** Whether the client has looked for the write's rows since its last refusal. */
  private boolean isRetry(Overwrite write, Load load, Rereads rereads) {
    return load.wasAskedAfter(readBeforeRefusal, miss.table())
        || rereads.lastOf(miss, write.rows(), readBeforeRefusal, Rereads.Demand.RETRY) != null;
  }

  /** Once a whole list is read again, a row that it has lost matters only to a write to that. */
  private boolean restsOnNewerList(Overwrite write, Rereads.Asking asking, Stage now) {
    return (now == Stage.HELD ? !(isOfListedRow() && miss.reading().isAbridged()) : awaitsLostRow())
        && asking.hasReadAfter(lastRead, miss.table())
        && !singlesOutRow(write);
  }

  private boolean singlesOutRow(Overwrite write) {
    return write.kind() == Overwrite.Kind.INSERT
        ? miss.table().isKeyedBy(write.rows())
            && miss.table().isKeyedBy(miss.rows())
            && mayHaveItsKey(write.rows())
        : miss.isSingledOutBy(write.rows());
  }

  private Rereads.Demand demand() {
    if (stage == Stage.HELD || awaitsLostRow()) {
      return Rereads.Demand.ROW;
    }
    return stage == Stage.REFUSED ? Rereads.Demand.RETRY : Rereads.Demand.KEY;
  }

  private boolean awaitsLostRow() {
    return stage == Stage.REFUSED && wasRefusedForLostRow;
  }

  /** A retry has to pass though the site cannot read its values, if they are new ones. */
  private boolean mayBeFirstCopy(Overwrite write, Miss outdated) {
    return write.mayPutBack(outdated)
        || write
            .respellingsOf(outdated)
            .anyMatch(spelling -> refusedWrites.isEmpty() || refusedSpellings.contains(spelling));
  }

  /** Nobody reads all the columns of many queries again, so those that a write sets will do. */
  private Miss seenBy(Overwrite write) {
    return standsForMany()
        ? miss.with(
            write.columns().stream().filter(miss.columns()::contains).collect(Collectors.toSet()),
            Map.of())
        : miss;
  }

  private boolean standsForMany() {
    return miss.kind() == Miss.Kind.MANY || miss.kind() == Miss.Kind.UNKNOWN;
  }

  /** No read has come that could have changed its values. */
  private boolean repeatsRefused(Overwrite write, Load load, Rereads rereads) {
    // No stale value of such an answer is known, so any that a batch goes on to save may be one.
    if (miss.kind() == Miss.Kind.UNKNOWN
        && !load.isSummary()
        && write.kind() != Overwrite.Kind.INSERT
        && !write.isUnreadable()) {
      return !rereads.mayHaveReadAfter(readBeforeRefusal, miss.table());
    }
    return (refusedWrites.contains(write.hashCode()) || write.isUnreadable() || standsForMany())
        && !rereads.hasAnyAfter(readBeforeRefusal);
  }

  private boolean mayBeResent(Overwrite write, Load load) {
    // A long answer has too many stale values to keep.
    boolean isOfLongAnswer = miss.kind() == Miss.Kind.MANY && !load.isSummary();
    return write.mayPutBack(miss)
        || (isOfLongAnswer && write.columns().stream().anyMatch(miss.columns()::contains))
        || write.columns().stream()
            .anyMatch(column -> !miss.stale().getOrDefault(column, Set.of()).isEmpty());
  }

  private boolean isResent(Overwrite write) {
    return miss.kind() == Miss.Kind.CHANGED && mayBeFirstCopy(write, miss);
  }

  /** Moves on if all of it has been read again. */
  void follow(Rereads.@Nullable Asking asking, Rereads rereads) {
    if (stage != Stage.HELD && stage != Stage.REFUSED) {
      return;
    } else if (asking != null
        && !mayHaveLeftAnswer(asking)
        && asking.hasReadAfter(lastRead, miss.table())) {
      onReadAgain(asking.nanos);
    } else {
      Rereads.Reread again = rereads.lastOf(miss, miss.rows(), lastRead, demand());
      if (again != null) {
        onReadAgain(again.nanos);
      }
    }
  }

  /** The same query then replaces it only by showing its row. A retry's has to do in the end. */
  private boolean mayHaveLeftAnswer(Rereads.Asking asking) {
    if (stage != Stage.HELD) {
      return awaitsLostRow();
    }
    return mayHaveLeftList()
        || (isOfListedRow()
            && (miss.reading().isAbridged() || asking.hadOtherSettingsThan(lastRead)));
  }

  /** Whether its row may still exist, though the query no longer gives it. */
  private boolean mayHaveLeftList() {
    return miss.mayHaveLostRow() && !miss.reading().selectsOnlyByKey();
  }

  /** Whether only the answer, and not the query, told the client of its keys. */
  private boolean isOfListedRow() {
    return miss.kind() != Miss.Kind.APPEARED
        && miss.table().isKeyedBy(miss.rows())
        && !miss.table().isKeyedBy(miss.reading().selected());
  }

  private void onReadAgain(long nanos) {
    stage = afterRead;
    stageNanos = nanos;
  }

  boolean wasReadAgainFor(List<Overwrite> writes, Rereads rereads) {
    return stage == Stage.READ_AGAIN
        || writes.stream().anyMatch(write -> rereads.lastOf(miss, write.rows(), lastRead) != null);
  }

  /** It takes only the writes that it may have decided. */
  void onRefused(Refusal refusal, boolean wasReadAgain) {
    List<Overwrite> writes = refusal.writes;
    if (stage == Stage.GONE || writes.isEmpty()) {
      return;
    }
    refusedWrites =
        writes.stream()
            .limit(MAX_REFUSED_WRITES)
            .map(Overwrite::hashCode)
            .collect(Collectors.toSet());
    refusedSpellings =
        writes.stream()
            .limit(MAX_REFUSED_WRITES)
            .flatMapToInt(write -> write.respellingsOf(miss))
            .boxed()
            .collect(Collectors.toSet());
    readBeforeRefusal = refusal.lastRead;
    if (stage == Stage.HELD
        && (standsForMany() || (isOfManyLostRows && refusedRows.size() <= MAX_REFUSED_ROWS))
        && writes.stream().allMatch(write -> miss.table().isKeyedBy(write.rows()))) {
      if (refusedRows.size() > MAX_REFUSED_ROWS) {
        refusedRows.clear();
      }
      writes.forEach(
          write -> refusedRows.putIfAbsent(miss.table().keysIn(write.rows()), refusal.nanos));
      if (miss.kind() == Miss.Kind.UNKNOWN) {
        told = writes.getFirst().rows();
      }
      return;
    }
    boolean sentCopy = writes.stream().anyMatch(write -> mayBeFirstCopy(write, miss));
    afterRead =
        sentCopy && !wasReadAgain && miss.kind() == Miss.Kind.CHANGED ? afterRead : Stage.GONE;
    wasRefusedForLostRow =
        stage == Stage.HELD
            && mayHaveLeftList()
            && miss.table().isOneRow(miss.rows())
            && writes.stream()
                .anyMatch(write -> write.kind() == Overwrite.Kind.UPDATE && singlesOutRow(write));
    stageNanos = stage == Stage.REFUSED ? stageNanos : refusal.nanos;
    stage = Stage.REFUSED;
    lastRead = refusal.lastRead;
  }

  /** A count would only make a summary wide. */
  boolean belongsInSummary() {
    return stage == Stage.HELD && miss.isOfShownRow() && !miss.reading().onlyCounts();
  }

  /** Its miss without the rows of which the client has been told. */
  Miss unrefused(Miss keyed) {
    return refusedRows.isEmpty() ? keyed : keyed.without(refusedRows.keySet());
  }

  /** It is of a summary that takes another's place. */
  void succeed(StaleCopy old) {
    if (old.told != null
        && miss.kind() == Miss.Kind.UNKNOWN
        && miss.table().equals(old.miss.table())) {
      told = old.told;
      readBeforeRefusal = old.readBeforeRefusal;
    }
  }

  /** Whether it forbids nothing any more, now that its transaction is over. */
  boolean isGone(long nowNanos) {
    return switch (stage) {
      case HELD -> false;
      case REFUSED, READ_AGAIN -> nowNanos - stageNanos >= OUTLIVING_NANOS;
      case GONE -> true;
    };
  }
}
