package tidemark.frontend.routing.overwrite;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.session.Routing;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/** A session's last reads that may have replaced a {@link StaleCopy}, whoever answered them. */
final class Rereads {
  private static final int MAX_READS = 64;
  private static final int MAX_BYTES = 256 << 10;

  /** What a read that could have shown a row has to give, to count for one that a list has lost. */
  enum Demand {
    /** An empty answer does not count, since the row may only fail a condition. */
    ROW,
    /** It counts if the read names the row's key. */
    KEY,
    /** It counts in any case, as it is all that a retry can have of a row that has gone. */
    RETRY
  }

  /** Its words are read only when a write asks. */
  static final class Reread {
    final long number;
    final long nanos;
    private final Asked asked;
    private final long settingsSince;
    private final boolean foundNothing;
    private final @Nullable List<Integer> tables;

    /** Null if PostgreSQL has answered, or if the answer is large. */
    private final @Nullable Given given;

    private final IdentityHashMap<Layout, Optional<Reading>> readings = new IdentityHashMap<>(1);
    private final IdentityHashMap<Layout, Set<Map<String, Set<Object>>>> keys =
        new IdentityHashMap<>(1);

    private Reread(
        long number,
        long nanos,
        Asked asked,
        long settingsSince,
        boolean foundNothing,
        @Nullable List<Integer> tables,
        @Nullable Given given) {
      this.tables = tables;
      this.number = number;
      this.nanos = nanos;
      this.asked = asked;
      this.settingsSince = settingsSince;
      this.foundNothing = foundNothing;
      this.given = given;
    }

    private long heldBytes() {
      return 512 + asked.heldBytes() + (given == null ? 0 : given.rowBytes());
    }
  }

  /** When the question of some {@link Load}s was last put. */
  static final class Asking {
    long nanos;
    private long number;
    private long settingsSince;
    private @Nullable List<Integer> tables;
    private final Asked.Question question;
    private int loads;

    private Asking(Asked.Question question) {
      this.question = question;
    }

    boolean isOf(Asked asked) {
      return question.equals(asked.question());
    }

    boolean hadOtherSettingsThan(long earlier) {
      return settingsSince > earlier;
    }

    boolean hasReadAfter(long earlier, Layout table) {
      return number > earlier && mayHave(tables, table);
    }
  }

  private final Routing routing;
  private final Map<Asked.Question, Asking> askings = new HashMap<>(0);
  private final ArrayDeque<Reread> newestFirst = new ArrayDeque<>(0);
  private long bytes;

  /** The number of the last read that it has dropped. */
  private long lastDropped = -1;

  /** Those of the last read. Under others, the same words may select other rows. */
  private String settings = "";

  /** The number of the read with which they came. */
  private long settingsSince;

  Rereads(Routing routing) {
    this.routing = routing;
  }

  long heldBytes() {
    return bytes;
  }

  /** It is kept up to date until it is {@link #release}d. */
  Asking watch(Asked asked) {
    Asking asking = askings.computeIfAbsent(asked.question(), Asking::new);
    asking.loads++;
    settings = asked.settings().bearingOnAnswers();
    return asking;
  }

  void release(Asking asking) {
    if (--asking.loads == 0) {
      askings.remove(asking.question);
    }
  }

  void add(long number, Asked asked, @Nullable Given given, boolean foundNothing) {
    List<Integer> tables = given == null ? null : given.tables();
    if (!settings.equals(asked.settings().bearingOnAnswers())) {
      settings = asked.settings().bearingOnAnswers();
      settingsSince = number;
    }
    Asking asking = askings.get(asked.question());
    if (asking != null) {
      asking.settingsSince = settingsSince;
      asking.number = number;
      asking.tables = tables;
      asking.nanos = routing.nowNanos();
    }
    boolean isSmall = given != null && given.rowBytes() <= MAX_BYTES / 4;
    newestFirst.addFirst(
        new Reread(
            number,
            routing.nowNanos(),
            asked,
            settingsSince,
            foundNothing,
            tables,
            isSmall ? given : null));
    bytes += newestFirst.getFirst().heldBytes();
    while (newestFirst.size() > MAX_READS || bytes > MAX_BYTES) {
      dropOldest();
    }
  }

  private void dropOldest() {
    Reread oldest = newestFirst.removeLast();
    bytes -= oldest.heldBytes();
    lastDropped = oldest.number;
  }

  /**
   * A name may stand for another schema's table.
   *
   * @param tables the ids of those that the site has read; null if PostgreSQL answered
   */
  private static boolean mayHave(@Nullable List<Integer> tables, Layout table) {
    return tables == null || table.columns().isEmpty() || tables.contains(table.id());
  }

  boolean hasAnyAfter(long number) {
    return !newestFirst.isEmpty() && newestFirst.getFirst().number > number;
  }

  /** What PostgreSQL has answered counts only if it names the table. */
  boolean mayHaveReadAfter(long number, Layout table) {
    return lastDropped > number
        || newestFirst.stream()
            .takeWhile(read -> read.number > number)
            .anyMatch(
                read ->
                    read.tables == null
                        ? readingOf(read, table) != null
                        : mayHave(read.tables, table));
  }

  private @Nullable Reading readingOf(Reread read, Layout table) {
    return read.readings
        .computeIfAbsent(
            table,
            _ ->
                Optional.ofNullable(
                    Reading.of(read.asked.words(), table, read.asked.operands(routing))))
        .orElse(null);
  }

  void keepAtMost(int reads) {
    while (newestFirst.size() > reads) {
      dropOldest();
    }
  }

  /** The last after a number that has read, of some rows, the columns of a miss. */
  @Nullable Reread lastOf(Miss miss, Map<String, Set<Object>> rows, long after) {
    return lastOf(miss, rows, after, Demand.KEY);
  }

  @Nullable Reread lastOf(Miss miss, Map<String, Set<Object>> rows, long after, Demand demand) {
    return newestFirst.stream()
        .takeWhile(read -> read.number > after && !rows.isEmpty())
        .filter(
            read -> mayHave(read.tables, miss.table()) && covers(read, miss, rows, after, demand))
        .findFirst()
        .orElse(null);
  }

  /**
   * Most values of a row that has left a result are still right. All may be, if PostgreSQL
   * answered.
   */
  Miss withoutCurrentValues(Miss miss, Reread read) {
    Map<String, Set<Integer>> stale = new HashMap<>();
    Reading reading = read.readings.getOrDefault(miss.table(), Optional.empty()).orElse(null);
    if (read.given != null && reading != null) {
      Answer answer = read.given.answer();
      Miss shown =
          new Misses(reading, answer.fields(), read.asked.operands(routing))
              .possibleIn(answer)
              .getLast();
      miss.stale().forEach((column, prints) -> stale.put(column, new HashSet<>(prints)));
      stale.forEach(
          (column, prints) -> prints.removeAll(shown.stale().getOrDefault(column, Set.of())));
    }
    return miss.with(miss.columns(), stale);
  }

  private boolean covers(
      Reread read, Miss miss, Map<String, Set<Object>> rows, long after, Demand demand) {
    Layout table = miss.table();
    Operands operands = read.asked.operands(routing);
    Reading reading = readingOf(read, table);
    if (reading == null
        || reading.onlyCounts()
        || !miss.columns().stream()
            .allMatch(column -> reading.named().contains(column) || table.key().contains(column))) {
      return false;
    }
    Lexemes items = read.asked.words().until(0, Set.of("from"));
    if (!items.has("*")
        && !items.all().stream().map(Lexeme::text).toList().containsAll(miss.replaced().keySet())) {
      return false;
    }
    Map<String, Set<Object>> selected = reading.selected();
    if (!selected.isEmpty() && Conditions.isWithin(rows, selected)) {
      // A page of a list may lack the row, and so may another tenant's list.
      boolean isWhole =
          read.settingsSince <= after
              && (miss.mayHaveLostRow()
                  ? demand == Demand.RETRY
                      && (read.foundNothing
                          || (!reading.isAbridged() && !table.isKeyedBy(miss.rows())))
                  : !reading.isAbridged());
      boolean isOfThatRow =
          table.isOneRow(selected)
              && (demand != Demand.ROW
                  || !read.foundNothing
                  || !miss.mayHaveLostRow()
                  || reading.selectsOnlyByKey());
      if (isWhole || isOfThatRow) {
        return true;
      }
    }
    Given given = read.given;
    return given != null
        && read.keys
            .computeIfAbsent(table, _ -> keysIn(given.answer(), reading, operands))
            .contains(table.keysIn(rows));
  }

  private static Set<Map<String, Set<Object>>> keysIn(
      Answer answer, Reading reading, Operands operands) {
    return Set.copyOf(new Misses(reading, answer.fields(), operands).keysIn(answer));
  }
}
