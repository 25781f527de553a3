package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.routing.session.Routing;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.passthrough.wire.Note;
import tidemark.sql.ResultRows;
import tidemark.sql.imprint.Targets;

/**
 * A read that the site has answered, and what it has missed that a read sent home would have seen.
 * A second look tells, by PostgreSQL or by the site, whichever answers first. Both begin after the
 * read, and so err towards finding too much. The site's two answers are compared only once a write
 * names one of its tables.
 */
final class Load {
  private static final long RETRY_NANOS = 250 * Scheduler.MILLIS;
  private static final int ENTRY_BYTES = 512;
  private static final int MAX_SPARE_QUESTION_BYTES = 8 << 10;

  /** How long before a commit a second look has to leave, if it is not to see that commit. */
  static final long HEAD_START_NANOS = 20 * Scheduler.MILLIS;

  /** How many reads its session had made before it. */
  final long number;

  final String shape;

  /** Set once a write may depend on it, so that its verdict is needed. */
  boolean isWanted;

  /** Covers all that it has missed, once it is settled; 0 if that is not known. */
  long token;

  PoolMates.@Nullable Sighting sighting;

  private final RoutedSession client;
  private final Routing routing;
  private List<Integer> tables;
  private List<String> unmirrored = List.of();
  private Gap gap;
  private long readNanos;
  private final Rereads rereads;
  private Rereads.@Nullable Asking asking;
  private long askedBytes;

  /** Whether it had no room for its answer, so that only a retry can replace it by asking again. */
  private boolean lacksAnswer;

  /** Null once its layouts are all that it needs of its catalog. */
  private @Nullable Targets targets;

  private @Nullable List<Layout> layouts;

  /** Null once it is settled and has its copies, or if there was no room to keep it. */
  private @Nullable Given given;

  /** The site's second answer, until it has been compared. */
  private @Nullable ResultRows newer;

  /** The last that came before it was settled, which the copies of its verdict have to hear of. */
  private StaleCopy.@Nullable Refusal earlyRefusal;

  private boolean wasReadAgainByThen;
  private boolean hasConsultedLog;

  /** Null until it is first asked for. Until it is settled, it has all that may be so. */
  private @Nullable List<StaleCopy> copies;

  private boolean isSettled;
  private boolean isAskingSite;
  private @Nullable Aside aside;

  /** When PostgreSQL may be asked next, if it has been asked; 0 if at once. */
  private long nextAsideNanos;

  private boolean hasPostgresAnswered;

  /** Set before its session migrates or locks, after which a look may differ or have to wait. */
  private boolean needsEarlyLook;

  /** Set once a commit has waited for that answer in vain. */
  private boolean isOvertaken;

  /** Set if the log has shown that no migration is among what it may have missed. */
  private boolean sawAllColumns;

  /** Without room it keeps no answer, and misses whatever is written to its tables. */
  Load(RoutedSession client, Rereads rereads, Given given, long number, boolean hasRoom) {
    this(client, rereads, given.shape(), given.tables(), given.gap(), number);
    targets = given.targets();
    unmirrored = given.unmirrored();
    this.given = hasRoom ? given : null;
    lacksAnswer = !hasRoom;
    if (hasRoom || given.asked().heldBytes() <= MAX_SPARE_QUESTION_BYTES) {
      asking = rereads.watch(given.asked());
      askedBytes = given.asked().heldBytes();
    }
  }

  private Load(
      RoutedSession client,
      Rereads rereads,
      String shape,
      List<Integer> tables,
      Gap gap,
      long number) {
    this.client = client;
    this.rereads = rereads;
    this.shape = shape;
    this.tables = tables;
    this.gap = gap;
    this.number = number;
    routing = client.routing;
    readNanos = routing.nowNanos();
  }

  /**
   * One that stands for several settled ones, in order. It keeps apart those whose keys it knows.
   */
  static Load summaryOf(List<Load> all) {
    record Group(Layout table, boolean isKeyed, boolean hasKeysOfLog) {}
    Load last = all.getLast();
    Gap gap = all.stream().map(load -> load.gap).reduce(Gap::and).orElseThrow();
    Map<Group, List<Miss>> groups = new LinkedHashMap<>();
    for (Load load : all) {
      for (Miss miss : load.missesForSummary()) {
        groups
            .computeIfAbsent(
                new Group(miss.table(), miss.knownKeys() != null, miss.hasKeysOfLog()),
                _ -> new ArrayList<>())
            .add(miss);
      }
    }
    Load summary = new Load(last.client, last.rereads, "", List.of(), gap, last.number);
    summary.layouts = groups.keySet().stream().map(Group::table).distinct().toList();
    summary.token = all.stream().mapToLong(load -> load.token).max().orElse(0);
    summary.copies = summary.copiesOf(groups.values().stream().map(Miss::summaryOf).toList());
    for (Load load : all) {
      if (load.copies != null) {
        load.copies.forEach(old -> summary.copies().forEach(copy -> copy.succeed(old)));
      }
    }
    summary.close();
    return summary;
  }

  private List<Miss> missesForSummary() {
    if (copies == null && layouts().stream().allMatch(this::wasAskedAgainOf)) {
      return List.of();
    }
    copies().forEach(copy -> copy.follow(asking(), rereads));
    forgetWhatIsGone();
    return copies().stream()
        .filter(StaleCopy::belongsInSummary)
        .map(copy -> copy.unrefused(withKeys(copy.miss)))
        .toList();
  }

  /** For an answer that was too large to compare, or that there was no room to keep. */
  private void maybeLearnKeys() {
    if (isSettled && !hasConsultedLog && (given == null || given.rowBytes() > Aside.MAX_BYTES)) {
      copies().stream()
          .filter(copy -> copy.miss.kind() == Miss.Kind.UNKNOWN)
          .forEach(copy -> copy.miss = withKeys(copy.miss));
    }
  }

  /** The log will not know for long which rows a read without keys may have missed. */
  private Miss withKeys(Miss miss) {
    if (miss.knownKeys() != null || isSummary()) {
      return miss;
    }
    KeyPrints touched =
        gap.touchedIn(miss.table(), routing.backend.sight(0, Read.MAX_STALENESS_NANOS));
    return touched == null ? miss : miss.within(touched);
  }

  private boolean wasAskedAgainOf(Layout table) {
    return !lacksAnswer && wasAskedAfter(number, table);
  }

  boolean wasAskedAfter(long read, Layout table) {
    return asking != null && asking.hasReadAfter(read, table);
  }

  /** Has one that had no room stand for a later read too, if it can. */
  boolean absorbs(Given later) {
    if (given != null
        || isSettled
        || layouts != null
        || !unmirrored.containsAll(later.unmirrored())
        || !later.targets().equals(targets)) {
      return false;
    }
    if (!tables.containsAll(later.tables())) {
      tables = Stream.concat(tables.stream(), later.tables().stream()).distinct().toList();
    }
    if (asking != null && !asking.isOf(later.asked())) {
      forgetQuestion();
    }
    gap = gap.and(later.gap());
    readNanos = routing.nowNanos();
    return true;
  }

  boolean isSummary() {
    return shape.isEmpty();
  }

  boolean isSettled() {
    return isSettled;
  }

  boolean isFresh() {
    return isSettled && copies != null && copies.isEmpty();
  }

  boolean hasPostgresAnswered() {
    return hasPostgresAnswered;
  }

  boolean isAskingPostgres() {
    return aside != null;
  }

  long ageNanos() {
    return routing.nowNanos() - readNanos;
  }

  static long bytesOf(Given given) {
    return given.asked().heldBytes() + ENTRY_BYTES + given.rowBytes();
  }

  long heldBytes() {
    if (given != null) {
      return bytesOf(given) + (newer == null ? 0 : newer.bytes().length);
    }
    return ENTRY_BYTES
        + askedBytes
        + (copies == null ? 0 : copies.stream().mapToLong(copy -> copy.miss.heldBytes()).sum());
  }

  Rereads.@Nullable Asking asking() {
    return lacksAnswer ? null : asking;
  }

  /** Before it is settled, these are of what it may have missed. */
  private List<StaleCopy> copies() {
    if (copies == null) {
      copies =
          copiesOf(
              newer != null && given != null && given.rows() instanceof Given.Run run
                  ? compare(given, Answer.of(run.format().messages(newer)))
                  : possibleMisses());
      newer = null;
      given = isSettled ? null : given;
    }
    return copies;
  }

  private List<StaleCopy> copiesOf(List<Miss> misses) {
    List<StaleCopy> made = StaleCopy.allOf(misses, number);
    StaleCopy.Refusal refusal = earlyRefusal;
    if (refusal != null) {
      made.forEach(copy -> copy.onRefused(decidedBy(copy, refusal, true), wasReadAgainByThen));
    }
    return made;
  }

  /** The client is about to hear of it. */
  void onRefused(StaleCopy.Refusal refusal, boolean isOfItsTransaction) {
    if (refusal.writes().stream().noneMatch(this::isNamedBy)) {
      return;
    }
    maybeLearnKeys();
    for (StaleCopy copy : copies()) {
      StaleCopy.Refusal its = decidedBy(copy, refusal, isOfItsTransaction);
      boolean wasReadAgain = copy.wasReadAgainFor(its.writes(), rereads);
      copy.onRefused(its, wasReadAgain);
      wasReadAgainByThen |= wasReadAgain;
    }
    earlyRefusal = isSettled ? null : refusal;
  }

  private StaleCopy.Refusal decidedBy(
      StaleCopy copy, StaleCopy.Refusal all, boolean isOfItsTransaction) {
    return new StaleCopy.Refusal(
        all.writes().stream().filter(write -> mayDecide(copy, write, isOfItsTransaction)).toList(),
        all.lastRead(),
        all.nanos());
  }

  private boolean isNamedBy(Overwrite write) {
    return !isFresh() && layouts().stream().anyMatch(write::mayBeOf);
  }

  private boolean mayDecide(StaleCopy copy, Overwrite write, boolean isOfItsTransaction) {
    return copy.mayDecide(write, isOfItsTransaction, rows -> spares(copy.miss.table(), rows));
  }

  private boolean spares(Layout table, Map<String, Set<Object>> rows) {
    return gap.spares(table, rows, routing.backend.sight(0, Read.MAX_STALENESS_NANOS));
  }

  /** Those from which a write is not proved independent. */
  Stream<StaleCopy> copiesBehind(Overwrite write, boolean isOfItsTransaction) {
    return isNamedBy(write)
        ? copies().stream().filter(copy -> mayDecide(copy, write, isOfItsTransaction))
        : Stream.empty();
  }

  boolean mayBePutBackBy(Overwrite write) {
    return copiesBehind(write, false)
        .anyMatch(
            copy ->
                (!isSettled || copy.miss.kind() == Miss.Kind.CHANGED) && write.putsBack(copy.miss));
  }

  /** Whether a second look after a write's commit would take that for one which it has missed. */
  boolean wouldMistake(Overwrite write) {
    return !isSettled
        && isNamedBy(write)
        && copies().stream()
            .anyMatch(
                copy ->
                    write.mayChange(copy.miss)
                        || (hasNoLookInSite() && write.mayShowIn(copy.miss.reading())));
  }

  /** Its only second look may then come after any number of its session's own commits. */
  private boolean hasNoLookInSite() {
    return given != null && given.rows() instanceof Given.Kept;
  }

  /** Whether a commit should wait for its second look, as the log cannot make up for a late one. */
  boolean holdsCommits() {
    return isWanted
        && !isSettled
        && !isOvertaken
        && !hasPostgresAnswered
        && (needsEarlyLook || !unmirrored.isEmpty())
        && given != null
        && canAskPostgres(given);
  }

  /** Whether a lock on its tables would keep it from being settled. */
  boolean canBeLockedOut() {
    return !isSettled && hasNoLookInSite();
  }

  void wantEarlyLook() {
    needsEarlyLook = true;
    isWanted |= !isSettled;
  }

  void onOvertaken() {
    isOvertaken = true;
  }

  /** Its transaction is over. */
  void forgetWhatIsGone() {
    maybeLearnKeys();
    if (isSettled && copies != null) {
      long nowNanos = routing.nowNanos();
      // The log will not show for ever that a row has only made way for another.
      copies =
          copies.stream()
              .filter(copy -> !copy.isGone(nowNanos))
              .filter(copy -> hasConsultedLog || !spares(copy.miss.table(), copy.miss.keys()))
              .toList();
      hasConsultedLog = true;
      earlyRefusal = null;
    }
    layouts = isFresh() ? List.of() : layouts();
    targets = null;
  }

  private List<Miss> possibleMisses() {
    Given old = given;
    if (old == null) {
      return layouts().stream().map(Reading::anyOf).map(Miss::anyOf).toList();
    } else if (old.rowBytes() > Aside.MAX_BYTES) {
      return readings(old).stream().map(Miss::anyOf).toList();
    }
    Answer answer = old.answer();
    return missesOf(old, answer).flatMap(misses -> misses.possibleIn(answer).stream()).toList();
  }

  private Stream<Misses> missesOf(Given old, Answer described) {
    Operands operands = old.asked().operands(routing);
    return readings(old).stream().map(each -> new Misses(each, described.fields(), operands));
  }

  private List<Reading> readings(Given of) {
    Asked asked = of.asked();
    return Reading.of(asked.words(), layouts(), asked.operands(routing), of.targets());
  }

  List<Layout> layouts() {
    if (layouts == null) {
      layouts =
          Stream.concat(
                  Layout.allOf(tables, Objects.requireNonNull(targets)).stream(),
                  unmirrored.stream().map(Layout::unmirrored))
              .toList();
    }
    return layouts;
  }

  /** Whether none of these names can be a new one of its own tables'. */
  boolean knewAll(Set<String> names, Targets now) {
    Targets then = targets;
    return then == null
        ? names.stream().allMatch(name -> Layout.isKnown(name, now))
            && byNewNames(List.of(), now, false).findAny().isEmpty()
        : names.stream().allMatch(name -> Layout.isKnown(name, then));
  }

  /**
   * What a write may do by other names, to the tables that have lost theirs or those of columns.
   *
   * @param countsUnmirrored whether one that has left the site is taken to have been renamed
   */
  Stream<Overwrite> byNewNames(List<Overwrite> writes, Targets now, boolean countsUnmirrored) {
    if (isFresh() || now.equals(targets)) {
      return Stream.empty();
    }
    Targets then = targets;
    // A partition that has been detached is a table of its own.
    boolean mayHaveMoved =
        then != null
            && writes.stream().anyMatch(write -> Layout.mayStandForAnother(write.table(), then));
    return layouts().stream()
        .filter(read -> mayHaveMoved || read.isRenamedIn(now, countsUnmirrored))
        .map(read -> Overwrite.wholeRows(Overwrite.Kind.REPLACE, read.name(), Map.of()));
  }

  /** Gives false if the log has yet to bring what home had when a read would have reached it. */
  boolean maybeAskSite() {
    if (isSettled) {
      return true;
    }
    long stalenessNanos = Math.min(ageNanos(), Read.MAX_STALENESS_NANOS);
    LogSight sight = routing.backend.sight(0, stalenessNanos);
    if (sight == null || !sight.isFloorProved() || sight.closedTs() < sight.floorTs()) {
      return false;
    }
    gap = gap.through(Math.max(sight.floorTs(), gap.afterTs()));
    token = Math.max(token, sight.closedTs());
    if (sight.history().equals(gap.history())
        && unmirrored.isEmpty()
        && (sight.isUntouchedSince(tables, gap.afterTs())
            || (given != null && given.holdsIn(sight)))) {
      settleAsFresh();
      return true;
    }
    sawAllColumns = gap.lacksMigrations(sight);
    if (given != null && given.rows() instanceof Given.Run run) {
      isAskingSite = true;
      routing.backend.read(
          Read.again(run.call(), stalenessNanos, run.catalogVersion()),
          0,
          Reply.of(
              result -> onSiteAnswer(run, result), _ -> onSiteAnswer(run, null), () -> !isSettled));
    } else if (given == null || hasPostgresAnswered) {
      close();
    }
    return true;
  }

  private void onSiteAnswer(Given.Run run, @Nullable ReadResult result) {
    isAskingSite = false;
    Given old = given;
    byte[] rows = result == null || result.rest() != null ? null : result.rows().bytes();
    if (old == null || isSettled) {
      return;
    } else if (Arrays.equals(rows, run.rows().bytes())) {
      settleAsFresh();
    } else if (result != null
        && rows != null
        && result.catalogVersion() == run.catalogVersion()
        && Math.max(old.rowBytes(), rows.length) <= Aside.MAX_BYTES) {
      newer = result.rows().compact();
      copies = null;
      token = Math.max(token, result.label());
      close();
    } else if (hasPostgresAnswered || !canAskPostgres(old)) {
      close();
    }
  }

  private static boolean canAskPostgres(Given old) {
    return old.rowBytes() <= Aside.MAX_BYTES / 2 && old.asked().canBeRepeated();
  }

  void maybeAskPostgres() {
    Given old = given;
    if (old != null
        && !isSettled
        && canAskPostgres(old)
        && aside == null
        && !hasPostgresAnswered
        && (nextAsideNanos == 0 || routing.nowNanos() - nextAsideNanos >= 0)) {
      aside = new Aside(outcome -> onPostgresAnswer(old, outcome));
      Asked asked = old.asked();
      aside.ask(
          routing,
          client.admission,
          client.ageNanos(),
          asked.settings(),
          Note.Need.READ,
          0,
          asked.messages());
    }
  }

  void askPostgresBefore(Runnable commit) {
    maybeAskPostgres();
    var _ = routing.loop.schedule(commit, HEAD_START_NANOS, TimeUnit.NANOSECONDS);
  }

  private void onPostgresAnswer(Given old, Aside.@Nullable Outcome outcome) {
    aside = null;
    nextAsideNanos = (routing.nowNanos() + RETRY_NANOS) | 1;
    if (outcome != null) {
      hasPostgresAnswered = true;
      routing.uplink.onIssued(outcome.token());
      token = Math.max(token, outcome.token());
      if (!outcome.hasFailed()) {
        copies = copiesOf(compare(old, Answer.of(outcome.messages())));
      }
      // Ties and random() give other rows with no commit, which only the log can show.
      if (copies().stream().allMatch(copy -> copy.miss.kind() == Miss.Kind.CHANGED)) {
        gap = gap.throughTs() == 0 ? gap.through(token) : gap;
        close();
      } else if (gap.throughTs() != 0 && !isAskingSite) {
        close();
      }
    }
    client.wake.run();
  }

  private List<Miss> compare(Given old, Answer second) {
    Answer before = old.answer();
    Answer newer = sawAllColumns ? second.withoutColumnsAddedSince(before) : second;
    if (before.rows().equals(newer.rows())
        || (before.hasRowsOf(newer) && readings(old).stream().noneMatch(Reading::isSorted))) {
      return List.of();
    }
    // After a migration its names may stand for other tables and columns.
    boolean isAlike =
        before.hasWidth(newer.fields().size())
            && newer.hasWidth(newer.fields().size())
            && (before.fields().isEmpty() || before.fields().equals(newer.fields()));
    return isAlike
        ? missesOf(old, newer).flatMap(misses -> misses.between(before, newer).stream()).toList()
        : possibleMisses();
  }

  private void settleAsFresh() {
    copies = List.of();
    close();
  }

  /** It looks no further, and counts as having missed all that it may have. */
  void close() {
    isSettled = true;
    given = copies == null ? given : null;
    if (aside != null) {
      aside.close();
      aside = null;
    }
    if (isWanted) {
      client.wake.run();
    }
    if (sighting != null) {
      sighting.onSettled(this);
    }
  }

  /** Nobody will ask for its verdict. */
  void abandon() {
    isWanted = false;
    newer = null;
    settleAsFresh();
    forgetQuestion();
  }

  private void forgetQuestion() {
    if (asking != null) {
      rereads.release(asking);
      asking = null;
    }
  }
}
