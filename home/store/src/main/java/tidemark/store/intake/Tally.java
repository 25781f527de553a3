package tidemark.store.intake;

import java.util.Collection;
import java.util.Map;
import tidemark.sql.catalog.Table;

/**
 * How many rows of a table were durable at one moment. They are walked only once in a tenure, and
 * the seals' inserts and deletions are added to that. All of the table's copy must be durable.
 */
public final class Tally implements AutoCloseable {
  private final Intake.Head head;
  private final Table table;
  private final long growth;
  private final Map<Integer, Long> withoutGrowth;

  Tally(Intake.Head head, Table table, long growth, Map<Integer, Long> withoutGrowth) {
    this.head = head;
    this.table = table;
    this.growth = growth;
    this.withoutGrowth = withoutGrowth;
  }

  public long rowsBut(Collection<RowKey> leftOut) throws InterruptedException {
    Long known = withoutGrowth.get(table.primaryKey().id());
    long rows = known == null ? walk() : known + growth;
    withoutGrowth.put(table.primaryKey().id(), rows - growth);
    return rows - leftOut.stream().filter(key -> head.isDurable(table, key)).count();
  }

  private long walk() throws InterruptedException {
    long[] rows = {0};
    if (!head.forEachDurableKey(
        table, null, _ -> ++rows[0] > 0 && !Thread.currentThread().isInterrupted())) {
      throw new InterruptedException();
    }
    return rows[0];
  }

  @Override
  public void close() {
    head.close();
  }
}
