package tidemark.cache;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.read.RunBudget;
import tidemark.core.KeyRange;
import tidemark.core.KeyText;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TimeZones;
import tidemark.log.Frame;
import tidemark.log.LogCheck;
import tidemark.log.ProvenResult;
import tidemark.results.Frontier;
import tidemark.results.ResultKey;
import tidemark.rows.HeldSnapshot;
import tidemark.sql.Call;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Query;

/** Says how a node would answer a query, for {@code EXPLAIN}. */
final class Explanation {
  private static final int MAX_RANGES_PER_SCAN = 3;

  private Explanation() {}

  /** The owner is a node's name. It runs the query, so it is for a worker thread. */
  static List<String> of(
      Query query, Call call, Holdings held, Frontier frontier, String owner, RunBudget runBudget) {
    Catalog catalog = frontier.catalog();
    List<Scanned> scanned = new ArrayList<>();
    HeldSnapshot run = held.rows.snapshot(frontier.point(), frontier.ts(), () -> true, runBudget);
    try {
      query.execute(call, run, scanned);
    } catch (SqlException ignored) {
      // The snapshot has noted how far the query got.
    }
    Map<Integer, List<KeyRange>> byScan = new TreeMap<>();
    scanned.forEach(
        one -> byScan.computeIfAbsent(one.scan(), _ -> new ArrayList<>()).add(one.range()));
    List<String> lines = new ArrayList<>();
    ZoneId zone = TimeZones.parse(call.timeZone());
    byScan.values().forEach(ranges -> describe(ranges, catalog, zone, lines));
    lines.add("Owner: " + owner);
    lines.add("Result: " + keeping(query, call, held));
    lines.add("Refill: " + refill(run));
    return lines;
  }

  private static void describe(
      List<KeyRange> ranges, Catalog catalog, ZoneId zone, List<String> lines) {
    int indexId = ranges.getFirst().indexId();
    Table table = Objects.requireNonNull(catalog.tableOfIndex(indexId));
    Index index = Objects.requireNonNull(catalog.index(indexId));
    List<Integer> columns = table.keyColumns(index);
    List<SqlType> types =
        IntStream.range(0, columns.size())
            .mapToObj(
                i ->
                    index.form(i).isPlain()
                        ? table.columns().get(columns.get(i)).type()
                        : SqlType.TEXT)
            .toList();
    lines.add("Scan of %s by %s".formatted(table.name(), index.name()));
    ranges.stream()
        .limit(MAX_RANGES_PER_SCAN)
        .forEach(range -> lines.add("  Range: " + bounds(range, types, zone)));
    if (ranges.size() > MAX_RANGES_PER_SCAN) {
      lines.add("  and %d more ranges".formatted(ranges.size() - MAX_RANGES_PER_SCAN));
    }
    boolean fixed =
        index.equals(table.primaryKey()) && ranges.stream().allMatch(r -> Keys.groupLength(r) > 0);
    Object partitions =
        fixed
            ? ranges.stream().map(range -> Keys.partition(range.low())).distinct().sorted().toList()
            : "all " + Frame.PARTITIONS;
    lines.add("  Partitions: " + partitions);
  }

  private static String bounds(KeyRange range, List<SqlType> types, ZoneId zone) {
    List<String> low = KeyText.of(range.low(), types, zone);
    List<String> high = KeyText.of(range.high(), types, zone);
    if (low.equals(high)) {
      return low.isEmpty() ? "all keys" : low.toString();
    }
    if (!high.isEmpty() && high.getLast().equals("null")) {
      // Nulls sort last, so a range with no upper bound stops before them.
      high.removeLast();
    }
    return (low.isEmpty() ? "start" : low) + " to " + (high.isEmpty() ? "end" : high);
  }

  private static String keeping(Query query, Call call, Holdings held) {
    if (query.isVolatile()) {
      return "never kept, since it depends on the time or on chance";
    }
    ProvenResult kept = held.results.get(new ResultKey(query, call));
    if (kept == null) {
      return "not kept on this node";
    }
    kept.extend(new LogCheck(held.log.frontier().point()), 0);
    return "kept, right from %d through %d%s"
        .formatted(
            kept.fromTs(), kept.throughTs(), kept.isClosed() ? ", since closed by a write" : "");
  }

  private static String refill(HeldSnapshot run) {
    if (run.isComplete()) {
      return "locally, from held rows";
    }
    return run.gaps().isEmpty()
        ? "at home: it reads too many rows, or one that a lagging partition has changed"
        : "by the owner or at home: %d of its ranges are not held here, and may lead to more"
            .formatted(run.gaps().size());
  }
}
