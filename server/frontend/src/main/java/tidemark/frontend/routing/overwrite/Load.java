package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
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
 * A read that the site has answered in a transaction, and what it has missed that a read sent home
 * would have seen. A second look tells, by PostgreSQL or by the site, whichever answers first. Both
 * begin after the read, and so err towards finding too much.
 */
final class Load {
  private static final long RETRY_NANOS = 250 * Scheduler.MILLIS;
  private static final int ENTRY_BYTES = 512;

  /** How many loads its session had made before it. */
  final long number;

  final String shape;
  final List<Integer> tables;

  /** Set once a write may have overwritten it, so that its verdict is needed. */
  boolean isWanted;

  /** Covers all that it has missed, once it is settled; 0 if that is not known. */
  long token;

  private final RoutedSession client;
  private final Routing routing;
  private final Targets targets;
  private final UUID history;
  private final long label;
  private final long readNanos;

  /** Null once it is settled, or if there was no room to keep it. */
  private @Nullable Given given;

  private @Nullable List<Reading> readings;

  /** Null until it is first asked for. Until it is settled, it has all that may be so. */
  private @Nullable List<Difference> missed;

  private boolean isSettled;
  private boolean hasAskedSite;
  private @Nullable Aside aside;

  /** When PostgreSQL may be asked next, if it has been asked; 0 if at once. */
  private long nextAsideNanos;

  private boolean hasPostgresAnswered;

  Load(RoutedSession client, Given given, long number) {
    this(client, given, given.tables(), given.label(), number);
    this.given = given;
  }

  private Load(RoutedSession client, Given like, List<Integer> tables, long label, long number) {
    this.client = client;
    shape = like.shape();
    targets = like.targets();
    this.tables = tables;
    history = like.history();
    this.label = label;
    this.number = number;
    routing = client.routing;
    readNanos = routing.nowNanos();
  }

  /** One that stands for both, and keeps no rows. It misses nothing only if no table is written. */
  Load mergedWith(Given later) {
    boolean wasSame = history.equals(later.history());
    Stream<Difference> earlier =
        given == null ? missed().stream() : layouts().map(Difference::anyIn);
    close();
    List<Integer> both =
        Stream.concat(tables.stream(), later.tables().stream()).distinct().toList();
    Load merged = new Load(client, later, both, wasSame ? label : 0, number);
    merged.missed = new ArrayList<>(earlier.toList());
    for (int id : later.tables()) {
      if (merged.missed.stream().noneMatch(each -> each.table().id() == id)) {
        Stream.ofNullable(Layout.of(id, later.targets()))
            .map(Difference::anyIn)
            .forEach(merged.missed::add);
      }
    }
    merged.isWanted = isWanted;
    return merged;
  }

  boolean isSettled() {
    return isSettled;
  }

  boolean isFresh() {
    return isSettled && missed().isEmpty();
  }

  boolean isAskingPostgres() {
    return aside != null;
  }

  long ageNanos() {
    return routing.nowNanos() - readNanos;
  }

  static long bytesOf(Given given) {
    return ENTRY_BYTES + given.rowBytes() + given.asked().heldBytes();
  }

  long heldBytes() {
    return given == null ? (long) ENTRY_BYTES * (1 + missed().size()) : bytesOf(given);
  }

  /** Before it is settled, these are what it may have missed. */
  List<Difference> missed() {
    if (missed == null) {
      missed = given == null ? List.of() : readings(given).stream().map(Reading::unseen).toList();
    }
    return missed;
  }

  Stream<Layout> layouts() {
    return tables.stream().map(id -> Layout.of(id, targets)).filter(Objects::nonNull);
  }

  boolean knewAll(Set<String> names) {
    return names.stream().allMatch(name -> Layout.isKnown(name, targets));
  }

  /** What a write may do by other names, to the tables and columns that have lost theirs. */
  Stream<Overwrite> byNewNames(Targets now) {
    if (now.catalog().version() == targets.catalog().version()) {
      return Stream.empty();
    }
    return layouts()
        .flatMap(read -> Stream.ofNullable(byNewNames(read, Layout.of(read.id(), now))));
  }

  private static @Nullable Overwrite byNewNames(Layout read, @Nullable Layout now) {
    if (now == null || !now.name().equals(read.name())) {
      return Overwrite.wholeRows(Overwrite.Kind.REPLACE, read.name(), Map.of());
    }
    Set<String> lost = new HashSet<>(read.columns().keySet());
    lost.removeAll(now.columns().keySet());
    return lost.isEmpty()
        ? null
        : new Overwrite(Overwrite.Kind.UPDATE, read.name(), lost, Map.of(), Map.of());
  }

  private List<Reading> readings(Given of) {
    if (readings == null) {
      Asked asked = of.asked();
      readings = Reading.of(asked.words(), layouts().toList(), asked.operands(routing), targets);
    }
    return readings;
  }

  /** Gives false if the log has yet to bring what home had when a read would have reached it. */
  boolean maybeAskSite() {
    if (isSettled || hasAskedSite) {
      return true;
    }
    long stalenessNanos = Math.min(ageNanos(), Read.MAX_STALENESS_NANOS);
    LogSight sight = routing.backend.sight(0, stalenessNanos);
    if (sight == null || !sight.isFloorProved() || sight.closedTs() < sight.floorTs()) {
      return false;
    }
    hasAskedSite = true;
    if (sight.history().equals(history) && sight.isUntouchedSince(tables, label)) {
      settle(List.of(), 0);
    } else if (given == null) {
      settle(missed(), sight.closedTs());
    } else if (given.rows() instanceof Given.Run run) {
      routing.backend.read(
          new Read(run.call(), 0, stalenessNanos, 0, run.verdict().catalogVersion),
          0,
          Reply.of(result -> onSiteAnswer(run, result), _ -> {}, () -> !isSettled));
    }
    return true;
  }

  private void onSiteAnswer(Given.Run run, ReadResult result) {
    Given old = given;
    if (old == null
        || result.rest() != null
        || result.catalogVersion() != run.verdict().catalogVersion) {
      return;
    }
    if (Arrays.equals(result.rows().bytes(), run.rows().bytes())) {
      settle(List.of(), 0);
    } else if (Math.max(old.rowBytes(), result.rows().bytes().length) > Aside.MAX_BYTES) {
      settle(missed(), result.label());
    } else {
      settle(compare(old, Answer.of(run.format().messages(result.rows()))), result.label());
    }
  }

  void maybeAskPostgres() {
    Given old = given;
    if (old != null
        && old.rowBytes() <= Aside.MAX_BYTES / 2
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
      token = outcome.token();
      missed = outcome.hasFailed() ? missed() : compare(old, Answer.of(outcome.messages()));
      // Only the site's own second answer shows whether it would have chosen other rows.
      if (missed.stream().noneMatch(old::leavesChoice)) {
        settle(missed, token);
      }
    }
    client.wake.run();
  }

  private List<Difference> compare(Given old, Answer newer) {
    Answer before = old.answer();
    Operands operands = old.asked().operands(routing);
    if (before.rows().equals(newer.rows())
        || (before.hasRowsOf(newer) && readings(old).stream().noneMatch(Reading::isSorted))) {
      return List.of();
    }
    // After a migration its names may stand for other tables and columns.
    boolean isAlike =
        newer.fields().stream()
            .allMatch(
                field ->
                    field.table() == 0
                        || readings(old).stream()
                            .anyMatch(reading -> reading.table().columnOf(field) != null));
    return !isAlike
        ? readings(old).stream().map(Reading::unseen).toList()
        : readings(old).stream()
            .flatMap(reading -> Differences.between(before, newer, reading, operands).stream())
            .toList();
  }

  private void settle(List<Difference> found, long covering) {
    missed = found;
    token = Math.max(token, covering);
    close();
    if (isWanted) {
      client.wake.run();
    }
  }

  /** It looks no further. */
  void close() {
    isSettled = true;
    given = null;
    readings = null;
    if (aside != null) {
      aside.close();
      aside = null;
    }
  }
}
