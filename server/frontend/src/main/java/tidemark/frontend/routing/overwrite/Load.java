package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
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
import tidemark.sql.imprint.Targets;

/**
 * A read that the site has answered, and what it has missed that a read sent home would have seen.
 * A second look tells, by PostgreSQL or by the site, whichever answers first. Both begin after the
 * read, and so err towards finding too much.
 */
final class Load {
  private static final long RETRY_NANOS = 250 * Scheduler.MILLIS;
  private static final int ENTRY_BYTES = 512;

  /** How long before a commit a second look has to leave, if it is not to see that commit. */
  static final long HEAD_START_NANOS = 20 * Scheduler.MILLIS;

  /** How many reads its session had made before it. */
  final long number;

  final String shape;

  /** Set once a write may depend on it, so that its verdict is needed. */
  boolean isWanted;

  /** Covers all that it has missed, once it is settled; 0 if that is not known. */
  long token;

  /** Its client has just said how fresh it had to be, so only its very values are forbidden. */
  boolean hadNewToken;

  private final RoutedSession client;
  private final Routing routing;
  private List<Integer> tables;
  private Gap gap;
  private long readNanos;
  private int question;

  /** Null once its layouts are all that it needs of its catalog. */
  private @Nullable Targets targets;

  private @Nullable List<Layout> layouts;

  /** Null once it is settled, or if there was no room to keep it. */
  private @Nullable Given given;

  /** Null until it is first asked for. Until it is settled, it has all that may be so. */
  private @Nullable List<StaleCopy> copies;

  private boolean isSettled;
  private boolean isAskingSite;
  private @Nullable Aside aside;

  /** When PostgreSQL may be asked next, if it has been asked; 0 if at once. */
  private long nextAsideNanos;

  private boolean hasPostgresAnswered;

  /** Without room it keeps only its tables, and misses whatever is written to them. */
  Load(RoutedSession client, Given given, long number, boolean hasRoom) {
    this(client, given.shape(), given.tables(), given.gap(), number);
    targets = given.targets();
    this.given = hasRoom ? given : null;
  }

  private Load(RoutedSession client, String shape, List<Integer> tables, Gap gap, long number) {
    this.client = client;
    this.shape = shape;
    this.tables = tables;
    this.gap = gap;
    this.number = number;
    routing = client.routing;
    readNanos = routing.nowNanos();
  }

  /** One that stands for several settled ones, with a single copy for each table. */
  static Load summaryOf(List<Load> all) {
    Load last = all.getLast();
    Gap gap = all.stream().map(load -> load.gap).reduce(Gap::and).orElseThrow();
    Map<Layout, List<Miss>> byTable =
        all.stream()
            .flatMap(load -> load.copies().stream())
            .filter(StaleCopy::belongsInSummary)
            .map(copy -> copy.miss)
            .collect(Collectors.groupingBy(Miss::table, LinkedHashMap::new, Collectors.toList()));
    List<Miss> misses = new ArrayList<>();
    byTable.forEach(
        (table, each) ->
            misses.add(
                Miss.covering(each, Miss.Kind.OUTDATED, Reading.anyOf(table), Miss.Inserts.NONE)));
    // It no longer knows which row had which value.
    misses.forEach(miss -> miss.stale().clear());
    Load summary = new Load(last.client, "", List.of(), gap, last.number);
    summary.layouts = List.copyOf(byTable.keySet());
    summary.settle(misses, all.stream().mapToLong(load -> load.token).max().orElse(0));
    return summary;
  }

  /** Has one that had no room stand for a later read too, if it can. */
  boolean absorbs(Given later) {
    if (given != null || isSettled || layouts != null || !later.targets().equals(targets)) {
      return false;
    }
    if (!tables.containsAll(later.tables())) {
      tables = Stream.concat(tables.stream(), later.tables().stream()).distinct().toList();
    }
    gap = gap.and(later.gap());
    readNanos = routing.nowNanos();
    return true;
  }

  boolean isSettled() {
    return isSettled;
  }

  boolean isFresh() {
    return isSettled && copies().isEmpty();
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
      return bytesOf(given);
    }
    return ENTRY_BYTES
        + (isSettled ? copies().stream().mapToLong(copy -> copy.miss.heldBytes()).sum() : 0);
  }

  int question() {
    return given == null ? question : given.asked().question();
  }

  /** Before it is settled, these are of what it may have missed. */
  List<StaleCopy> copies() {
    if (copies == null) {
      copies = copiesOf(possibleMisses());
    }
    return copies;
  }

  private List<StaleCopy> copiesOf(List<Miss> misses) {
    if (misses.isEmpty()) {
      return List.of();
    }
    List<StaleCopy> made = misses.stream().map(miss -> new StaleCopy(miss, number)).toList();
    if (hadNewToken) {
      made.forEach(copy -> copy.onReadAgain(readNanos));
    }
    return made;
  }

  /** Those from which a write is not proved independent. */
  Stream<StaleCopy> copiesBehind(Overwrite write, boolean isOfItsTransaction) {
    if (isFresh() || layouts().stream().noneMatch(write::mayBeOf)) {
      return Stream.empty();
    }
    LogSight sight = routing.backend.sight(0, Read.MAX_STALENESS_NANOS);
    return copies().stream()
        .filter(
            copy ->
                copy.mayDecide(
                    write, isOfItsTransaction, rows -> gap.spares(copy.miss.table(), rows, sight)));
  }

  /** Whether a second look after a write's commit would take that for one which it has missed. */
  boolean wouldMistake(Overwrite write) {
    return !isSettled
        && layouts().stream().anyMatch(write::mayBeOf)
        && copies().stream().anyMatch(copy -> write.mayChange(copy.miss));
  }

  /** Its transaction is over, and it is settled. */
  void forgetWhatIsGone() {
    long nowNanos = routing.nowNanos();
    // The log will not show for ever that a row has only made way for another.
    LogSight sight = targets == null ? null : routing.backend.sight(0, Read.MAX_STALENESS_NANOS);
    copies =
        copies().stream()
            .filter(copy -> !copy.isGone(nowNanos))
            .filter(copy -> !gap.spares(copy.miss.table(), copy.miss.keys(), sight))
            .toList();
    layouts = copies.isEmpty() ? List.of() : layouts();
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

  private List<String> unmirrored() {
    return given != null && given.rows() instanceof Given.Kept kept ? kept.unmirrored() : List.of();
  }

  List<Layout> layouts() {
    if (layouts == null) {
      layouts =
          Stream.concat(
                  Layout.allOf(tables, Objects.requireNonNull(targets)).stream(),
                  unmirrored().stream().map(Layout::unmirrored))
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
        && unmirrored().isEmpty()
        && (sight.isUntouchedSince(tables, gap.afterTs())
            || (given != null && given.holdsIn(sight)))) {
      settle(List.of(), 0);
    } else if (given != null && given.rows() instanceof Given.Run run) {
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
    if (old == null) {
      return;
    } else if (Arrays.equals(rows, run.rows().bytes())) {
      settle(List.of(), 0);
    } else if (result != null
        && rows != null
        && result.catalogVersion() == run.catalogVersion()
        && Math.max(old.rowBytes(), rows.length) <= Aside.MAX_BYTES) {
      settle(compare(old, Answer.of(run.format().messages(result.rows()))), result.label());
    } else if (hasPostgresAnswered || !canAskPostgres(old)) {
      close();
    }
  }

  private static boolean canAskPostgres(Given old) {
    return old.rowBytes() <= Aside.MAX_BYTES / 2;
  }

  void maybeAskPostgres() {
    Given old = given;
    if (old != null
        && canAskPostgres(old)
        && aside == null
        && !hasPostgresAnswered
        && (nextAsideNanos == 0 || routing.nowNanos() - nextAsideNanos >= 0)) {
      aside = new Aside(outcome -> onPostgresAnswer(old, outcome));
      Asked asked = old.asked();
      aside.ask(routing, client.admission, asked.settings(), Note.Need.READ, 0, asked.messages());
    }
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

  private List<Miss> compare(Given old, Answer newer) {
    Answer before = old.answer();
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

  private void settle(List<Miss> found, long covering) {
    copies = copiesOf(found);
    token = Math.max(token, covering);
    close();
  }

  /** It is too late to ask PostgreSQL, so only the rows count of which the log can tell. */
  void expire() {
    copies =
        copies().stream()
            .filter(
                copy -> copy.miss.isOfShownRow() && copy.miss.table().isKeyedBy(copy.miss.rows()))
            .toList();
    close();
  }

  /** It looks no further, and counts as having missed all that it may have. */
  private void close() {
    question = copies().isEmpty() ? 0 : question();
    stopLooking();
    if (isWanted) {
      client.wake.run();
    }
  }

  /** Nobody will ask for its verdict. */
  void abandon() {
    copies = List.of();
    stopLooking();
  }

  private void stopLooking() {
    isSettled = true;
    given = null;
    if (aside != null) {
      aside.close();
      aside = null;
    }
  }
}
