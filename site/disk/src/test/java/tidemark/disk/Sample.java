package tidemark.disk;

import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Assertions;
import tidemark.core.ByteWriter;
import tidemark.core.Crew;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Definition;
import tidemark.sql.planner.Plans;

/** A table {@code t} of ids and values. */
final class Sample {
  final Catalog catalog;
  final int indexId;

  Sample() {
    Call create = call("CREATE TABLE t (id bigint PRIMARY KEY, value bigint)");
    Definition plan = (Definition) new Plans(Catalog.EMPTY).plan(create.shape());
    catalog = plan.apply(create, Catalog.EMPTY, null).withVersion(1);
    indexId = catalog.requireTable("t").indexes().getFirst().id();
  }

  static Call call(String sql) {
    return new Call(new Shape(sql, List.of()), Rows.encode(new Object[0]), "UTC", 0);
  }

  static byte[] row(long id, long value) {
    return Rows.encode(new Object[] {id, value});
  }

  static DiskJob keep(Slice slice) {
    return new DiskJob.Keep(slice, new RecentChanges(slice.snapshotTs(), 1 << 16).now());
  }

  static DiskWriter writer(Disk disk, Executor saver, long memoryBytes) {
    DiskWriter writer =
        new DiskWriter(disk, Set.of(), saver, Crew.of(ForkJoinPool.commonPool(), 3));
    writer.setMemory(memoryBytes);
    writer.recover();
    return writer;
  }

  /** A failure fails the test. */
  static DiskReader reader(DiskView view) {
    return new DiskReader(view, new LongAdder(), Assertions::fail);
  }

  KeyRange range(long from, long to) {
    return new KeyRange(indexId, Keys.of(from), Keys.of(to));
  }

  /** Every id in a range, with the value 0. */
  Slice slice(long from, long to, long ts) {
    ByteWriter entries = new ByteWriter();
    for (long id = from; id < to; id++) {
      entries.bytes(Keys.of(id)).bytes(row(id, 0));
    }
    return new Slice(range(from, to), ts, entries.toBytes());
  }
}
