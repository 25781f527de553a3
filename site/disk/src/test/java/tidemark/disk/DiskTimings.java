package tidemark.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.disk.file.FileDisk;
import tidemark.log.Frame;
import tidemark.log.RowChange;
import tidemark.origin.Epochs;
import tidemark.origin.Slice;

/**
 * Keeps a year of nights for 20,000 hotels, changes them as Fernway does in ten minutes, and reads
 * them back. Times are the process's processor time. Needs Linux.
 */
@EnabledIfSystemProperty(named = "measure", matches = "true")
class DiskTimings {
  private static final UUID HISTORY = new UUID(1, 1);
  private static final int HOTELS = 20_000;
  private static final int HOTELS_PER_BLOCK = 5;
  private static final int NIGHTS = 365;
  private static final int WRITES_PER_SECOND = 3_000;
  private static final int SECONDS = 600;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Sample sample = new Sample();
  private DiskWriter writer;
  private long ts = 100;
  private long cpuNanos;

  @Test
  void measure(@TempDir Path dir) throws Exception {
    writer =
        Sample.writer(new FileDisk(dir, 1L << 32), Runnable::run, Long.getLong("memory", 16 << 20));
    writer.attach(HISTORY, Epochs.startingWith(HISTORY), ts, sample.catalog);
    List<DiskJob> blocks = new ArrayList<>();
    for (long hotel = 0; hotel < HOTELS; hotel += HOTELS_PER_BLOCK) {
      blocks.add(Sample.keep(block(hotel)));
    }
    lap();
    for (int i = 0; i < blocks.size(); i++) {
      writer.run(List.of(blocks.get(i * 7919 % blocks.size())), false);
    }
    settle();
    System.out.printf("fill: %.1f s, %d MB%n", lap() / 1e9, megabytes());
    read();
    change(true);
    read();
    change(false);
    read();
    writer.close();
  }

  private Slice block(long first) {
    ByteWriter entries = new ByteWriter();
    for (long hotel = first; hotel < first + HOTELS_PER_BLOCK; hotel++) {
      for (long night = 0; night < NIGHTS; night++) {
        entries.bytes(Keys.of(hotel, night)).bytes(row(hotel, night));
      }
    }
    return new Slice(sample.range(first, first + HOTELS_PER_BLOCK), ts, entries.toBytes());
  }

  private void change(boolean skewed) throws Exception {
    long written = io("wchar");
    long logged = 0;
    lap();
    for (int second = 1; second <= SECONDS; second++) {
      List<RowChange> changes = new ArrayList<>();
      ts++;
      for (int i = 0; i < WRITES_PER_SECOND; i++) {
        // Close to Zipf 0.7, over hotels in no order.
        long rank = (long) (HOTELS * Math.pow(random.nextDouble(), skewed ? 1 / 0.3 : 1));
        long hotel = rank * 7919 % HOTELS;
        long night = skewed ? soon() : random.nextInt(NIGHTS);
        byte[] key = Keys.of(hotel, night);
        var keys = List.of(new RowChange.IndexKeys(sample.indexId, key, key));
        changes.add(new RowChange(ts, 0, 4, keys, row(hotel, night), row(hotel, night)));
      }
      Frame frame = Frame.of(ts - 1, ts, changes);
      logged += frame.encoded().length;
      writer.run(List.of(new DiskJob.Apply(frame)), second % 15 == 0);
    }
    settle();
    System.out.printf(
        "%s writes: %.1f us each, %.1f bytes written for each logged, %d MB%n",
        skewed ? "skewed" : "even",
        lap() / 1e3 / SECONDS / WRITES_PER_SECOND,
        (io("wchar") - written) / (double) logged,
        megabytes());
  }

  private void read() throws IOException {
    long[] nanos = new long[100_000];
    long calls = io("syscr");
    for (int i = 0; i < nanos.length; i++) {
      long hotel = random.nextInt(HOTELS);
      long night = soon();
      var range = new KeyRange(sample.indexId, Keys.of(hotel, night), Keys.of(hotel, night + 4));
      long startNanos = System.nanoTime();
      read(range, 1536);
      nanos[i] = System.nanoTime() - startNanos;
    }
    double fileReads = (io("syscr") - calls) / (double) nanos.length;
    Arrays.sort(nanos);
    lap();
    for (long hotel = 0; hotel < HOTELS; hotel += HOTELS_PER_BLOCK) {
      read(sample.range(hotel, hotel + HOTELS_PER_BLOCK), 1 << 20);
    }
    System.out.printf(
        "  four nights: p50 %.1f us, p99 %.1f us, %.1f file reads, %d MB in memory; all rows: %.1f s%n",
        nanos[nanos.length / 2] / 1e3,
        nanos[nanos.length / 100 * 99] / 1e3,
        fileReads,
        writer.run(List.of(), false).memoryBytes() >> 20,
        lap() / 1e9);
  }

  private void read(KeyRange range, int maxBytes) {
    Sample.reader(writer.view(HISTORY)).read(range, false, maxBytes);
  }

  private void settle() {
    writer.run(List.of(), true);
  }

  private long megabytes() {
    return writer.run(List.of(), false).bytes() >> 20;
  }

  /** The processor time since the last call. */
  private long lap() {
    long before = cpuNanos;
    cpuNanos = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    return cpuNanos - before;
  }

  private long soon() {
    return Math.min(NIGHTS - 1, (long) (30 * random.nextExponential()));
  }

  private byte[] row(long hotel, long night) {
    return Rows.encode(
        new Object[] {hotel, 20_000 + night, random.nextLong(5_000, 40_000), random.nextLong(20)});
  }

  private static long io(String field) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> Long.parseLong(line.substring(field.length() + 2)))
        .sum();
  }
}
