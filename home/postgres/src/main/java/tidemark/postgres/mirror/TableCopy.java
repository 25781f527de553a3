package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.connect.Link;
import tidemark.store.intake.RowKey;

/**
 * The steps of one table's copy. It waits for the transactions that were writing the table when it
 * was published, since the stream omits their earlier rows. It then reads every page, a range at a
 * time, and lastly the rows that the stream has left incomplete.
 */
final class TableCopy {
  private static final long POLL_NANOS = 100 * Scheduler.MILLIS;
  private static final long RANGE_BYTES = 2 << 20;
  private static final int KEYS_PER_REPAIR = 500;

  private static final String WRITERS =
      """
      SELECT virtualtransaction, pid IS NULL FROM pg_locks
      WHERE locktype = 'relation' AND granted AND relation = ANY (?::text::oid[])
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND mode IN (
          'RowExclusiveLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
      """;

  private record Writer(String transaction, boolean isPrepared) {}

  private record Range(int leaf, long firstPage, long endPage) {}

  private final Copier copier;
  private final MirroredTable table;
  private final Merge merge;
  private final PageReader reader;
  private final int leafCount;
  private @Nullable Set<Writer> awaited;

  // Guarded by this.
  private final ArrayDeque<Range> unread = new ArrayDeque<>();
  private int ranges;
  private int readRanges;
  private long rows;

  TableCopy(Copier copier, MirroredTable table, PageReader reader) {
    this.copier = copier;
    this.table = table;
    this.reader = reader;
    merge = table.merge();
    leafCount = table.stored().source().leaves().size();
  }

  void start() {
    copier.schedule(merge, 0, this::awaitWriters);
  }

  private void awaitWriters(Link link) throws SQLException {
    String leaves =
        table.stored().source().leaves().stream()
            .map(leaf -> Long.toString(leaf.table().oid()))
            .collect(Collectors.joining(",", "{", "}"));
    Set<Writer> writers =
        new HashSet<>(
            link.list(WRITERS, row -> new Writer(row.getString(1), row.getBoolean(2)), leaves));
    Set<Writer> earlier = awaited;
    if (earlier != null) {
      // One that has been prepared meanwhile goes by another name.
      boolean mayBePrepared = earlier.stream().anyMatch(writer -> !writer.isPrepared);
      writers.removeIf(
          writer -> !earlier.contains(writer) && !(mayBePrepared && writer.isPrepared));
    }
    awaited = writers;
    if (writers.isEmpty()) {
      copier.schedule(merge, 0, table.isKeyless() ? this::readAtOnce : this::divide);
    } else {
      table.setProgress("waiting for transactions that were already writing it");
      copier.schedule(merge, POLL_NANOS, this::awaitWriters);
    }
  }

  private void readAtOnce(Link link) throws SQLException, InterruptedException {
    onRead(0, reader.read(link, merge, 0, _ -> "true"));
  }

  /** Rows on pages that are added later come by the stream. */
  private void divide(Link link) throws SQLException {
    List<Range> all = new ArrayList<>();
    for (int i = 0; i < leafCount; i++) {
      Leaf leaf = table.stored().source().leaves().get(i);
      long[] size =
          link.one(
              """
              SELECT pg_relation_size(?::oid) / current_setting('block_size')::int,
                pg_table_size(?::oid)
              """,
              row -> new long[] {row.getLong(1), row.getLong(2)},
              leaf.table().oid(),
              leaf.table().oid());
      // Even an empty table is read, since that takes the stream past this moment.
      long pages = Math.max(1, size[0]);
      long step = Math.max(1, pages / Math.max(1, size[1] / RANGE_BYTES));
      for (long page = 0; page < pages; page += step) {
        all.add(new Range(i, page, Math.min(pages, page + step)));
      }
    }
    synchronized (this) {
      unread.addAll(all);
      ranges = all.size();
    }
    onRead(0, 0);
    for (int i = 0; i < Copier.WORKERS; i++) {
      readNext();
    }
  }

  private synchronized void readNext() {
    Range range = unread.poll();
    if (range != null) {
      String pages =
          "ctid >= '(%d,0)' AND ctid < '(%d,0)'".formatted(range.firstPage, range.endPage);
      copier.schedule(
          merge,
          0,
          link -> {
            onRead(1, reader.read(link, merge, range.leaf, _ -> pages));
            readNext();
          });
    }
  }

  private synchronized void onRead(int rangeCount, long rowCount) {
    readRanges += rangeCount;
    rows += rowCount;
    int percent = ranges == 0 ? 100 : (int) (100L * readRanges / ranges);
    table.setProgress(String.format(Locale.ROOT, "%d%% copied, %,d rows", percent, rows));
    if (readRanges == ranges) {
      copier.schedule(merge, 0, this::repair);
    }
  }

  private void repair(Link link) throws SQLException, InterruptedException {
    merge.onRead();
    List<RowKey> keys = merge.lacking(KEYS_PER_REPAIR);
    if (!keys.isEmpty()) {
      for (int leaf = 0; leaf < leafCount; leaf++) {
        reader.read(link, merge, leaf, names -> among(keys, names));
      }
      copier.schedule(merge, 0, this::repair);
    }
  }

  private String among(List<RowKey> keys, List<String> names) {
    List<Integer> columns = table.stored().source().keyColumns();
    StringJoiner any = new StringJoiner(" OR ");
    for (RowKey key : keys) {
      List<@Nullable Object> values = Keys.decode(key.bytes());
      StringJoiner all = new StringJoiner(" AND ");
      for (int i = 0; i < columns.size(); i++) {
        SqlType type = table.table().columns().get(columns.get(i)).type();
        String text =
            TextFormat.format(type, Objects.requireNonNull(values.get(i)), ZoneOffset.UTC);
        all.add(names.get(columns.get(i)) + " = " + Link.literal(text));
      }
      any.add(all.toString());
    }
    return any.toString();
  }
}
