package tidemark.check.judge;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.check.history.Event.Failure;
import tidemark.check.model.Reach;

/**
 * What the error for a stale save says that a read has missed.
 *
 * @param ts the token of the commit, or for a whole table one that covers it
 */
record Blame(Reach row, boolean isOfWholeTable, long ts) {
  private static final String MESSAGE = "a row that was stale when the site read it";

  private static final Pattern DETAIL =
      Pattern.compile(
          "Table \\w+\\.check_(?<table>\\w+)(?:, row \\((?<columns>[\\w, ]+)\\)=\\((?<values>[-\\d, ]+)\\))?:"
              + " the read missed (?:the commit at|(?<whole>.* at or before)) (?<ts>\\d+)\\.");

  static boolean isIn(Failure failure) {
    return failure.code().equals("40001") && failure.message().contains(MESSAGE);
  }

  /** Null unless it names a row and a commit, or else a whole table. */
  static @Nullable Blame parse(Failure failure) {
    Matcher detail = DETAIL.matcher(failure.message());
    if (!detail.find()) {
      return null;
    }
    boolean isWhole = detail.group("whole") != null;
    if (!isWhole && detail.group("columns") == null) {
      return null;
    }
    List<String> columns = isWhole ? List.of() : List.of(detail.group("columns").split(", "));
    List<String> values = isWhole ? List.of() : List.of(detail.group("values").split(", "));
    Map<String, Long> named =
        IntStream.range(0, Math.min(columns.size(), values.size()))
            .boxed()
            .collect(Collectors.toMap(columns::get, at -> Long.valueOf(values.get(at))));
    return new Blame(
        Reach.ofRow(detail.group("table"), named), isWhole, Long.parseLong(detail.group("ts")));
  }
}
