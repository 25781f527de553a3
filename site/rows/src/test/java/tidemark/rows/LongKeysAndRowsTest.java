package tidemark.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;
import tidemark.sql.Call;
import tidemark.sql.Scanned;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;

/** What one read makes a node keep or send has a bound in bytes, not only in number. */
class LongKeysAndRowsTest {
  private static final long FEW_MEGABYTES = 6 << 20;
  private static final String TENANT = "x".repeat(20_000);

  private final RecentChanges log = new RecentChanges(1, 1 << 20);
  private final HeldRows held = new HeldRows(log);
  private final MemoryTables tables = new MemoryTables();

  @Test
  void aNeighbourGetsOnlySoManyWideRowsAtOnce() {
    ByteWriter entries = new ByteWriter();
    List<KeyRange> keys = new ArrayList<>();
    for (long id = 0; id < 100; id++) {
      entries.bytes(Keys.of(id)).bytes(Rows.encode(new Object[] {id, "x".repeat(200_000)}));
      keys.add(KeyRange.prefix(1, Keys.of(id)));
    }
    assertTrue(held.install(new Slice(KeyRange.all(1), 1, entries.toBytes()), 0));
    List<Slice> slices = held.copy(keys, 256, true);
    assertTrue(slices.getFirst().holdsStartOf(keys.getFirst()));
    assertTrue(slices.stream().mapToLong(slice -> slice.entries().length).sum() < FEW_MEGABYTES);
  }

  @Test
  void theRangesOfLongKeysAreMergedAndStillCoverAllThatWasRead() {
    Call call = lookUps();
    List<Scanned> scanned = new ArrayList<>();
    assertEquals(0, ((Query) tables.plan(call.shape())).execute(call, tables, scanned).count());
    assertTrue(bytesOf(scanned.stream().map(Scanned::range).toList()) < FEW_MEGABYTES);
    for (long id = 0; id < 2_000; id++) {
      byte[] key = Keys.of(TENANT, id);
      assertTrue(scanned.stream().anyMatch(one -> one.range().contains(key)));
    }
  }

  @Test
  void onlySoManyLongKeysAreAskedFor() {
    Call call = lookUps();
    Query query = (Query) tables.plan(call.shape());
    HeldSnapshot snapshot = held.snapshot(log.now(), 1, () -> true, _ -> true);
    assertThrows(SqlException.class, () -> query.execute(call, snapshot, new ArrayList<>()));
    assertFalse(snapshot.gaps().isEmpty());
    assertTrue(
        bytesOf(snapshot.gaps().stream().map(HeldSnapshot.Gap::range).toList()) < FEW_MEGABYTES);
  }

  private Call lookUps() {
    tables.execute("CREATE TABLE item (tenant text, id int, PRIMARY KEY (tenant, id))");
    String ids =
        IntStream.range(0, 2_000)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(",", "{", "}"));
    return tables.call("SELECT id FROM item WHERE tenant = $1 AND id = ANY ($2)", TENANT, ids);
  }

  private static long bytesOf(List<KeyRange> ranges) {
    return ranges.stream().mapToLong(range -> range.low().length + range.high().length).sum();
  }
}
