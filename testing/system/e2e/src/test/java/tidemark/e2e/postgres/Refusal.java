package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the error for a stale save says.
 *
 * @param row such as {@code (id)=(7)}; empty if it names none
 * @param isOfWholeTable whether the read missed a bulk change, a migration or too many rows
 * @param missedTs the token of the missed commit, or for a whole table one that covers it
 */
record Refusal(String table, String row, boolean isOfWholeTable, long missedTs) {
  static final String MESSAGE =
      "could not serialize access: the write changes a row that was stale when the site read it";

  private static final Pattern DETAIL =
      Pattern.compile(
          "\\|DTable (?<table>[^,:]+)(?:, row (?<row>.+?))?: the read missed"
              + " (?:the commit at|(?<whole>a bulk change.*at or before)) (?<ts>\\d+)\\.");

  /** The first among a {@link RawClient}'s replies. */
  static Refusal in(List<String> replies) {
    String error =
        replies.stream()
            .filter(line -> line.startsWith("E ") && line.contains("|M" + MESSAGE + "|"))
            .findFirst()
            .orElseGet(() -> fail("no stale save was refused in " + replies));
    Matcher detail = DETAIL.matcher(error);
    assertTrue(detail.find(), error);
    return new Refusal(
        detail.group("table"),
        Objects.requireNonNullElse(detail.group("row"), ""),
        detail.group("whole") != null,
        Long.parseLong(detail.group("ts")));
  }

  /** Whether it can be about a commit that ended between two tokens. */
  boolean namesCommitIn(long afterTs, long throughTs) {
    return missedTs > afterTs && (isOfWholeTable || missedTs <= throughTs);
  }
}
