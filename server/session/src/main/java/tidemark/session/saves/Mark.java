package tidemark.session.saves;

import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.core.TextFormat;
import tidemark.passthrough.wire.StaleRows;
import tidemark.passthrough.wire.StaleRows.Kind;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.KeyForm;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Targets.Target;

/**
 * Rows that a read got wrong.
 *
 * @param table as the read's catalog had it
 * @param endsWithRepeat whether the same query, once it has the missed commit, shows these rows
 *     rightly. It does not if they have only left its answer.
 */
record Mark(Target table, Subject subject, Missed missed, Read read, boolean endsWithRepeat) {
  /** Which rows. Each names its table by the id of its primary index. */
  sealed interface Subject {}

  /** The one with a primary key. */
  record Row(int table, byte[] key) implements Subject {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Row row && table == row.table && Arrays.equals(key, row.key);
    }

    @Override
    public int hashCode() {
      return 31 * table + Arrays.hashCode(key);
    }
  }

  /**
   * Any new one with these values at these positions, where the read wrongly showed a row or none.
   *
   * @param cause the row that it showed, or should have
   */
  record NewRow(Row cause, List<Integer> columns, List<Object> values) implements Subject {}

  /**
   * More than the log can name.
   *
   * @param within the read in whose ranges they lie; null if they may be any of the table's
   */
  record Unnamed(int table, @Nullable SiteRead within) implements Subject {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Unnamed unnamed && table == unnamed.table;
    }

    @Override
    public int hashCode() {
      return table;
    }
  }

  /**
   * The last of the commits that were missed, and what they all did.
   *
   * @param commitTs a read through this has them
   * @param token that of the commit; 0 if it cannot be named
   * @param firstToken that of the first; likewise
   * @param columns those of the read's that have changed
   * @param exists whether they left the row in its table
   * @param isUpdate whether it was there before them too
   */
  record Missed(
      long commitTs, long token, long firstToken, long columns, boolean exists, boolean isUpdate) {
    static Missed anythingThrough(long ts) {
      return new Missed(ts, 0, 0, Rows.ALL_COLUMNS, true, false);
    }
  }

  /**
   * What is kept of the {@link SiteRead}.
   *
   * @param chosenBy the columns by which it chose or sorted its rows
   * @param shown those that its answer may have been made of
   */
  record Read(
      Object question,
      long chosenBy,
      long shown,
      long cameNanos,
      long answeredNanos,
      long transaction) {}

  /** How well the log tells whether a row was there when a statement ran. */
  enum Presence {
    /** That does not matter, since the statement cannot remove it. */
    KEPT,
    /** The statement has yet to run, so home asks again if the row is gone. */
    OPEN,
    LOGGED,
    /** The log is late, or has a gap for its table. */
    UNKNOWN
  }

  /** This mark, standing for an earlier one of the same rows too. */
  Mark after(Mark earlier) {
    return new Mark(
        table,
        subject,
        new Missed(
            Math.max(missed.commitTs, earlier.missed.commitTs),
            (missed.commitTs >= earlier.missed.commitTs ? missed : earlier.missed).token,
            Math.min(missed.firstToken, earlier.missed.firstToken),
            missed.columns | earlier.missed.columns,
            missed.exists,
            missed.isUpdate),
        new Read(
            read.question,
            read.chosenBy | earlier.read.chosenBy,
            read.shown | earlier.read.shown,
            read.cameNanos - earlier.read.cameNanos > 0 ? read.cameNanos : earlier.read.cameNanos,
            read.answeredNanos,
            Math.max(read.transaction, earlier.read.transaction)),
        endsWithRepeat);
  }

  /** The same for all of its table. No read repeats that of such a mark. */
  Mark widened(long throughTs) {
    return new Mark(
        table,
        new Unnamed(table.id(), null),
        Missed.anythingThrough(throughTs),
        new Read(
            Unnamed.class,
            read.chosenBy,
            read.shown,
            read.cameNanos,
            read.answeredNanos,
            read.transaction),
        false);
  }

  /** The same for one row of a table. */
  Mark ofRow(Target of, byte[] key) {
    return new Mark(of, new Row(of.id(), key), missed, read, endsWithRepeat);
  }

  /** The same as if only these columns had changed, and had been shown. */
  Mark onlyIn(long columns) {
    return new Mark(
        table,
        subject,
        new Missed(
            missed.commitTs,
            missed.token,
            missed.firstToken,
            columns,
            missed.exists,
            missed.isUpdate),
        read,
        endsWithRepeat);
  }

  Mark existing(boolean exists) {
    return new Mark(
        table,
        subject,
        new Missed(
            missed.commitTs,
            missed.token,
            missed.firstToken,
            missed.columns,
            exists,
            missed.isUpdate),
        read,
        endsWithRepeat);
  }

  /** The primary key of the row that a later read has to show; null if there is no such row. */
  byte @Nullable [] key() {
    return switch (subject) {
      case Row row -> row.key;
      case NewRow like -> like.cause.key;
      case Unnamed _ -> null;
    };
  }

  /** The columns of which the client has been given wrong values. */
  long missedAndShown() {
    long visible =
        table.table().visiblePositions().mapToLong(Table::bit).reduce(0, (a, b) -> a | b);
    return missed.columns & read.shown & visible & ~table.keyColumns();
  }

  /** What home probes for. */
  List<StaleRows> toProbe(Presence presence, boolean showsKey) {
    List<Kind> kinds =
        switch (presence) {
          case KEPT -> List.of(Kind.WRITTEN);
          case OPEN -> List.of(Kind.REMOVABLE);
          case LOGGED -> List.of(missed.exists ? Kind.EXISTING : Kind.WRITTEN);
          case UNKNOWN -> List.of(Kind.EXISTING, Kind.WRITTEN);
        };
    Index key = table.table().primaryKey();
    boolean isPlain =
        key.forms().stream().allMatch(KeyForm::isPlain)
            && key.columns().stream().noneMatch(position -> columnAt(position).isHidden());
    return switch (subject) {
      case Row row when isPlain ->
          kinds.stream()
              .map(kind -> toProbe(key.columns(), Keys.decode(row.key), kind, showsKey))
              .toList();
      // Any row may be that one. If it has gone, only a row that is like it can bring it back.
      case Row _ ->
          missed.exists || presence == Presence.UNKNOWN
              ? List.of(wholeTable(Kind.EXISTING))
              : List.of();
      case NewRow like -> List.of(toProbe(like.columns, like.values, Kind.INSERTED, showsKey));
      case Unnamed _ -> List.of(wholeTable(Kind.EXISTING), wholeTable(Kind.INSERTED));
    };
  }

  private StaleRows wholeTable(Kind kind) {
    return toProbe(List.of(), List.of(), kind, false);
  }

  private StaleRows toProbe(
      List<Integer> positions,
      List<? extends @Nullable Object> values,
      Kind kind,
      boolean showsKey) {
    List<String> texts =
        IntStream.range(0, positions.size())
            .mapToObj(
                i ->
                    TextFormat.format(
                        columnAt(positions.get(i)).type(),
                        Objects.requireNonNull(values.get(i)),
                        ZoneOffset.UTC))
            .toList();
    String names =
        positions.stream().map(each -> columnAt(each).name()).collect(Collectors.joining(", "));

    String row =
        positions.isEmpty() || !showsKey
            ? ""
            : ", row (%s)=(%s)".formatted(names, String.join(", ", texts));
    String what =
        missed.token == 0
            ? "a bulk change, a migration or over 1,000 rows at or before " + missed.commitTs
            : "the commit at " + missed.token;
    return new StaleRows(
        table.oid(),
        positions.stream().map(table.numbers()::get).toList(),
        texts,
        kind,
        "Table %s%s: the read missed %s.".formatted(table.fullName(), row, what));
  }

  private Column columnAt(int position) {
    return table.table().columns().get(position);
  }
}
