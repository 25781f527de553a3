package tidemark.cli.fit;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tidemark.cli.fit.ReadJudge.Fate;
import tidemark.cli.fit.ReadJudge.Ruling;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.Link;
import tidemark.sql.syntax.Redaction;

/** The share of a database's recorded reads that sites would answer, and why not the rest. */
final class ReadForecast {
  private static final int MAX_REASONS = 8;
  private static final int EXAMPLE_CHARS = 160;
  private static final String NOT_LOADED = "55000";
  private static final String NONE = "No forecast of local reads: ";

  private final Map<Ruling, Long> callsByRuling = new HashMap<>();
  private final Map<Ruling, String> examples = new HashMap<>();
  private long reads;
  private long otherReads;
  private long writes;
  private long hiddenCalls;
  private long allCalls;

  private ReadForecast() {}

  static List<String> describe(Link link, ReadJudge judge) throws SQLException {
    Optional<List<RecordedStatement>> recorded;
    try {
      recorded = RecordedStatement.readAll(link);
    } catch (SQLException e) {
      return List.of(
          NONE
              + (NOT_LOADED.equals(e.getSQLState())
                  ? "pg_stat_statements is not in shared_preload_libraries. Adding it needs a restart."
                  : "cannot read pg_stat_statements, which must be of version 1.9 or later: "
                      + Link.describe(e)));
    }
    if (recorded.isEmpty()) {
      return List.of(
          NONE
              + "this database lacks pg_stat_statements. Have it in shared_preload_libraries, and run CREATE EXTENSION pg_stat_statements here.");
    }
    ReadForecast forecast = new ReadForecast();
    recorded.get().forEach(statement -> forecast.add(statement, judge));
    List<String> lines =
        forecast.lines(link.one("SELECT quote_ident(current_user)", row -> row.getString(1)));
    if (!link.list("SELECT FROM pg_replication_slots WHERE " + ClusterName.IS_SLOT, _ -> true)
        .isEmpty()) {
      lines.add(
          "Tidemark already follows this database, so PostgreSQL has not seen the reads that its sites answer. See tidemark.queries.");
    }
    return lines;
  }

  /** The busiest come first, and so serve as examples. */
  private void add(RecordedStatement statement, ReadJudge judge) {
    String sql = statement.sql();
    allCalls += statement.calls();
    if (sql == null) {
      hiddenCalls += statement.calls();
    } else if (ReadJudge.isWrite(sql)) {
      writes += statement.calls();
    } else if (ReadJudge.isRead(sql)) {
      if (!judge.isOfOwnData(sql)) {
        otherReads += statement.calls();
        return;
      }
      Ruling ruling = judge.on(sql, statement.viewer());
      reads += statement.calls();
      callsByRuling.merge(ruling, statement.calls(), Long::sum);
      examples.putIfAbsent(ruling, sql);
    }
  }

  private List<String> lines(String role) {
    List<String> lines = new ArrayList<>();
    if (hiddenCalls > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%,d of the %,d calls in pg_stat_statements are left out, as this role may not see other roles' statements. To include them: GRANT pg_read_all_stats TO %s;",
              hiddenCalls,
              allCalls,
              role));
    }
    if (reads == 0) {
      lines.add(NONE + "pg_stat_statements shows no read of this database's tables.");
      return lines;
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "pg_stat_statements has %,d writes, %,d reads of catalogs or of no table, and %,d other reads. Of the last:",
            writes,
            otherReads,
            reads));
    lines.add(line(callsOf(Fate.RUN), "would run in a site"));
    lines.add(
        line(
            callsOf(Fate.KEPT),
            "would be answered there only when they repeat, from a kept answer"));
    lines.add(line(callsOf(Fate.PASSED_THROUGH), "would always go to PostgreSQL"));
    lines.add(
        "This cannot see values, sessions' settings or transactions. A read may also leave the site if its transaction has written, or is above READ COMMITTED.");
    if (callsOf(Fate.RUN) < reads) {
      lines.add("The main reasons why a site would not run a read:");
    }
    callsByRuling.entrySet().stream()
        .filter(each -> each.getKey().fate() != Fate.RUN)
        .sorted(Map.Entry.<Ruling, Long>comparingByValue().reversed())
        .limit(MAX_REASONS)
        .forEach(
            each -> {
              Ruling ruling = each.getKey();
              String example = Redaction.shapeOf(Objects.requireNonNull(examples.get(ruling)));
              lines.add(
                  line(
                      each.getValue(),
                      ruling.reason()
                          + (ruling.fate() == Fate.KEPT ? " (its answers are kept)" : "")));
              lines.add("          as in " + Redaction.shorten(example, EXAMPLE_CHARS));
            });
    return lines;
  }

  private long callsOf(Fate fate) {
    return callsByRuling.entrySet().stream()
        .filter(each -> each.getKey().fate() == fate)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private String line(long calls, String text) {
    return "  %6s  %s".formatted(percent(calls, reads), text);
  }

  private static String percent(long part, long whole) {
    return String.format(Locale.ROOT, "%.1f%%", 100.0 * part / whole);
  }
}
