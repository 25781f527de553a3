package tidemark.simulator.routed;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.simulator.Promise;
import tidemark.simulator.postgres.Answer;
import tidemark.simulator.postgres.Edit;
import tidemark.simulator.postgres.History;
import tidemark.simulator.postgres.Query;

/**
 * What one session has read, held against what it goes on to write. A write to a row that it read
 * stale must be refused, and a refusal must name such a row.
 */
final class Loaded {
  private static final long STALE_NANOS = 10 * Scheduler.SECONDS;
  private static final long STALE_FOR_OTHERS_NANOS = Scheduler.SECONDS;

  /** A node's clock may run this much faster or slower than the world's. */
  private static final double DRIFT = 1.05;

  private static final Pattern DETAIL =
      Pattern.compile(
          "Table public\\.(?<table>\\w+)(?:, row \\(id\\)=\\((?<key>\\d+)\\))?: the read missed"
              + " (?:the commit at|(?<whole>.* at or before)) \\d+\\.");

  /**
   * @param seen the first moment that fits its answer
   * @param confirmed the last moment that had been confirmed when it was sent
   * @param writesBefore how many writes its transaction had made by then
   * @param answerAt what it would have given at a moment
   */
  record Load(
      Query.Asked query,
      Answer answer,
      int seen,
      int confirmed,
      long sentNanos,
      long answeredNanos,
      int writesBefore,
      IntFunction<Answer> answerAt) {}

  private final Client.Context context;
  private final History history;
  private final List<Load> readsByKeyOfCache;
  private final List<Load> loads = new ArrayList<>();

  /** Those of its earlier transactions. */
  private final List<Load> earlier = new ArrayList<>();

  Loaded(Client.Context context, List<Load> readsByKeyOfCache) {
    this.context = context;
    this.readsByKeyOfCache = readsByKeyOfCache;
    history = context.history();
  }

  void add(
      Query.Asked query,
      Answer answer,
      int seen,
      Ledger.Floors floors,
      int writesBefore,
      IntFunction<Answer> answerAt) {
    long nowNanos = context.world().nowNanos();
    Load load =
        new Load(
            query,
            answer,
            seen,
            floors.strong(),
            floors.sentNanos(),
            nowNanos,
            writesBefore,
            answerAt);
    loads.add(load);
    if (query.query() == Query.ONE || query.query() == Query.JOINED) {
      readsByKeyOfCache.add(load);
    }
  }

  void onTransactionEnd() {
    earlier.addAll(loads);
    loads.clear();
  }

  /** Whether an error names a row that one of these writes changes, and that a read has missed. */
  boolean explains(SqlException error, List<Integer> writes, long sentNanos) {
    Matcher detail = DETAIL.matcher(error.fields().getOrDefault(SqlException.Field.DETAIL, ""));
    if (!error.is("40001") || !detail.matches()) {
      return false;
    }
    // The error has the name that the read knew, and a migration may have swapped that since.
    Set<String> names = history.namesakesOf(detail.group("table"));
    List<Edit> edits =
        writes.stream()
            .flatMap(write -> history.editsOf(write).stream())
            .filter(edit -> names.contains(edit.table()))
            .toList();
    List<Load> suspects =
        Stream.of(
                loads.stream(),
                answeredSince(earlier, sentNanos, STALE_NANOS),
                answeredSince(readsByKeyOfCache, sentNanos, STALE_FOR_OTHERS_NANOS))
            .flatMap(some -> some)
            .filter(load -> names.stream().anyMatch(load.query::reads))
            .toList();
    if (detail.group("whole") != null) {
      boolean mayLackKeys =
          history.hasMigrated() || context.hasTinyBulks() || context.explains("72000");
      return mayLackKeys && !edits.isEmpty() && !suspects.isEmpty();
    }
    String key = detail.group("key");
    return suspects.stream()
        .anyMatch(
            load ->
                key == null
                    ? barsInsert(load, edits) || withholdsKey(load, edits)
                    : names.stream()
                        .anyMatch(name -> isStaleFor(load, name, Integer.parseInt(key), edits)));
  }

  /** After a fault a site may have an empty catalog, and cannot tell that the role may see keys. */
  private boolean withholdsKey(Load load, List<Edit> edits) {
    return context.explains("72000")
        && edits.stream().anyMatch(edit -> isStaleFor(load, edit.table(), edit.key(), edits));
  }

  private static Stream<Load> answeredSince(List<Load> all, long nowNanos, long spanNanos) {
    return all.stream().filter(load -> nowNanos - load.answeredNanos <= spanNanos * DRIFT);
  }

  private boolean isStaleFor(Load load, String table, int key, List<Edit> edits) {
    return (load.query.query() != Query.ONE || load.query.number() == key)
        && (edits.stream().anyMatch(edit -> edit.key() == key)
            || (!edits.isEmpty() && seemsDeleted(load, table, key)))
        && versionsSince(load, table, key).distinct().count() > 1;
  }

  /** A deletion during a write's second trip passes for its own, which is a known issue. */
  private boolean seemsDeleted(Load load, String table, int key) {
    return versionsSince(load, table, key)
        .dropWhile(row -> row.rows().isEmpty())
        .anyMatch(row -> row.rows().isEmpty());
  }

  /** A read of no one key may have wrongly shown a row or none, and then any new row is like it. */
  private boolean barsInsert(Load load, List<Edit> edits) {
    return load.query.query() != Query.ONE
        && since(load, load.seen).distinct().count() > 1
        && edits.stream()
            .anyMatch(
                edit ->
                    versionsSince(load, edit.table(), edit.key())
                            .anyMatch(row -> row.rows().isEmpty())
                        || edits.stream().filter(other -> other.key() == edit.key()).count() > 1);
  }

  private Stream<Answer> versionsSince(Load load, String table, int key) {
    Query.Asked row = new Query.Asked(Query.ONE, table, key);
    return IntStream.rangeClosed(load.seen, history.last())
        .mapToObj(moment -> row.on(history.at(moment).contents(), null));
  }

  /** The transaction has committed these. */
  void requireNothingLost(List<Integer> writes) {
    for (Load load : loads) {
      requireNothingLost(load, writes.subList(load.writesBefore, writes.size()));
    }
    // Any later read of its table may have freed an earlier read's rows.
    List<Load> later = new ArrayList<>(loads);
    for (Load load : earlier.reversed()) {
      if (context.world().nowNanos() - load.sentNanos > STALE_NANOS / DRIFT) {
        return;
      }
      if (later.stream().noneMatch(other -> other.query.reads(load.query.table()))) {
        requireNothingLost(load, writes);
      }
      later.add(load);
    }
  }

  private void requireNothingLost(Load load, List<Integer> writes) {
    for (int write : writes) {
      for (Edit edit : history.editsOf(write)) {
        Promise.NO_LOST_UPDATE.require(
            // A name may have passed to another table.
            !hasMissed(load, edit)
                || !history.namesOneTable(edit.table(), load.seen, history.momentOf(write)),
            () ->
                "%s gave %s after moment %d, and write %d has committed %s"
                    .formatted(load.query, load.answer, load.confirmed, write, edit));
      }
    }
  }

  /** Whether PostgreSQL could not have given the value that the edit replaces. */
  private boolean hasMissed(Load load, Edit edit) {
    Query query = load.query.query();
    boolean showsRow =
        query == Query.ALL || (query == Query.ONE && load.query.number() == edit.key());

    return showsRow
        && load.query.table().equals(edit.table())
        && since(load, load.confirmed)
            .noneMatch(
                later -> valueIn(later, edit.key()).equals(valueIn(load.answer, edit.key())));
  }

  private Stream<Answer> since(Load load, int moment) {
    return IntStream.rangeClosed(moment, history.last()).mapToObj(load.answerAt);
  }

  /** Empty if there is no such row. */
  private static List<String> valueIn(Answer answer, int key) {
    return answer.rows().stream()
        .filter(row -> Integer.toString(key).equals(row.getFirst()))
        .map(row -> String.valueOf(row.get(1)))
        .toList();
  }
}
