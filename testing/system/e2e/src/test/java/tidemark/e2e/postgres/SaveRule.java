package tidemark.e2e.postgres;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/**
 * The rule for stale saves, as the manual states it, for one role's connections to one table. It
 * shares no code with the product. Where the manual leaves a choice, it allows either outcome.
 */
final class SaveRule {
  private static final long STALE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long STALE_FOR_OTHERS_NANOS = Duration.ofSeconds(1).toNanos();

  record Row(int group, int value, int count) {}

  /**
   * @param columns which of a row it shows or chooses by, as a row with the rest zeroed
   * @param group that by which it chooses, or 0
   * @param isByKey whether it seeks one row by its primary key
   */
  record Read(
      BiPredicate<Integer, Row> keeps,
      UnaryOperator<Row> columns,
      int group,
      boolean isByKey,
      boolean sortsByCount) {

    /** Null if the answer lacks the row. */
    Row shown(int key, Map<Integer, Row> rows) {
      Row row = rows.get(key);
      return row != null && keeps.test(key, row) ? columns.apply(row) : null;
    }
  }

  enum Act {
    /** An UPDATE of the value, by the key. */
    REPLACE_BY_KEY,
    /** Any other change of a row that is there. */
    CHANGE,
    ADD,
    INSERT
  }

  /** The group is that of the row afterwards. */
  record Write(Act act, int key, int group) {}

  enum Verdict {
    PASSES,
    EITHER,
    REFUSED
  }

  /** A row that a commit changed, in the extent of a read that missed it. */
  private static final class Mark {
    final int connection;
    final Read read;
    final int key;
    final long readNanos;
    final boolean isRowWrong;

    /** Whether the answer showed the row though it had left, or was empty though it had come. */
    final boolean barsInserts;

    final boolean hasMissedValue;
    boolean isInItsTransaction;

    /** Whether a later read has shown it, though not in a way that must free it. */
    boolean mayBeFree;

    boolean isFree;

    /** The other connections that have read the row since. */
    final Set<Integer> readers = new HashSet<>();

    boolean mayBeFreeForOthers;

    Mark(
        int connection,
        Read read,
        int key,
        long readNanos,
        Map<Integer, Row> seen,
        Map<Integer, Row> actual) {
      this.connection = connection;
      this.read = read;
      this.key = key;
      this.readNanos = readNanos;
      Row shown = read.shown(key, seen);
      Row right = read.shown(key, actual);
      isRowWrong = !Objects.equals(shown, right);
      boolean isEmpty = seen.keySet().stream().allMatch(each -> read.shown(each, seen) == null);
      barsInserts = isRowWrong && (right == null || isEmpty);
      hasMissedValue = shown != null && right != null && shown.value != right.value;
    }
  }

  private final List<Mark> marks = new ArrayList<>();

  /**
   * @param missed the keys that the commits between the two states have changed
   */
  void onRead(
      int connection,
      Read read,
      boolean isInTransaction,
      long sentNanos,
      Map<Integer, Row> seen,
      Map<Integer, Row> actual,
      Set<Integer> missed) {
    for (Mark mark : marks) {
      Row row = actual.get(mark.key);
      boolean maySee =
          row == null || read.keeps.test(mark.key, row) || read.shown(mark.key, seen) != null;
      boolean isFresh = !missed.contains(mark.key);
      if (mark.connection != connection && maySee) {
        mark.readers.add(connection);
      } else if (mark.connection == connection && !mark.isInItsTransaction) {
        mark.mayBeFree |= maySee;
        mark.isFree |=
            isFresh && row != null && read.isByKey && row.equals(read.shown(mark.key, actual));
      }
      mark.mayBeFreeForOthers |= maySee && isFresh;
    }
    for (int key : missed) {
      if (read.shown(key, seen) != null || read.shown(key, actual) != null) {
        Mark mark = new Mark(connection, read, key, sentNanos, seen, actual);
        mark.isInItsTransaction = isInTransaction;
        marks.add(mark);
      }
    }
  }

  void onTransactionEnd(int connection) {
    marks.stream()
        .filter(mark -> mark.connection == connection)
        .forEach(mark -> mark.isInItsTransaction = false);
  }

  /** The row no longer has the value that was missed, or has been the cause of a refusal. */
  void onWritten(int key) {
    marks.stream().filter(mark -> mark.key == key).forEach(mark -> mark.mayBeFreeForOthers = true);
  }

  /** For a write that has just been answered. */
  Verdict on(int connection, Write write) {
    long nowNanos = System.nanoTime();
    return marks.stream()
        .map(
            mark ->
                mark.connection == connection
                    ? onOwn(mark, write, nowNanos)
                    : onAnothers(mark, connection, write, nowNanos))
        .reduce(Verdict.PASSES, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  private static Verdict onOwn(Mark mark, Write write, long nowNanos) {
    boolean isSure =
        !mark.mayBeFree && (mark.isInItsTransaction || nowNanos - mark.readNanos < STALE_NANOS);
    if (mark.key != write.key) {
      boolean isWhereItRead =
          write.act == Act.INSERT && mark.read.keeps.test(write.key, new Row(write.group, 0, 0));
      // An insert elsewhere can share the columns that the read has pinned.
      boolean isAlike =
          !mark.read.isByKey && (mark.read.group == 0 || mark.read.group == write.group);
      if (!mark.barsInserts || !isAlike || write.act != Act.INSERT) {
        return Verdict.PASSES;
      }
      return isSure && isWhereItRead && mark.read.group != 0 ? Verdict.REFUSED : Verdict.EITHER;
    }
    if (mark.isFree || (write.act == Act.ADD && !mark.read.sortsByCount)) {
      return Verdict.PASSES;
    }
    return isSure && mark.isRowWrong ? Verdict.REFUSED : Verdict.EITHER;
  }

  private static Verdict onAnothers(Mark mark, int connection, Write write, long nowNanos) {
    if (mark.key != write.key
        || !mark.read.isByKey
        || write.act == Act.ADD
        || write.act == Act.INSERT) {
      return Verdict.PASSES;
    }
    boolean isSure =
        write.act == Act.REPLACE_BY_KEY
            && mark.hasMissedValue
            && !mark.mayBeFreeForOthers
            && !mark.readers.contains(connection)
            && nowNanos - mark.readNanos < STALE_FOR_OTHERS_NANOS;
    return isSure ? Verdict.REFUSED : Verdict.EITHER;
  }
}
