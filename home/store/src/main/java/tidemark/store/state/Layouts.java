package tidemark.store.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.origin.Layout;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.Layer;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.LeanRow;
import tidemark.store.rows.MergedCursor;
import tidemark.store.rows.References;
import tidemark.store.rows.Storage;
import tidemark.store.rows.Storage.Space;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.View;

/**
 * Divides indexes into blocks. A key's level is the number of zero bits that end its hash, and a
 * layout splits at the first column of every key of some level or above. So splits depend on the
 * keys alone, and stay put as others come and go. Keys of {@link #SAMPLED_LEVEL} and above are
 * listed as they are written, which spares a large index a scan.
 */
public final class Layouts {
  private static final int SAMPLED_LEVEL = 8;
  static final int ROWS_PER_SAMPLE = 1 << SAMPLED_LEVEL;

  /** Blocks of 2,048 rows, on average. */
  private static final int USUAL_LEVEL = 11;

  private static final int FEWEST_SPLITS = 300;
  private static final int MOST_SPLITS = 50_000;

  /** An index with fewer samples is read in full, to find the keys of lower levels. */
  private static final int FEWEST_SAMPLES = 400;

  /** That of a sample whose row is elsewhere, and may change without it. */
  private static final int UNKNOWN_LENGTH = 0;

  private static final int REFERENCES_PER_WEIGHING = 16;

  private record Candidate(byte[] firstColumn, int level) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private long bytes;
  private long rowBytes;
  private int keys;
  private int unknownLengths;

  private Layouts() {}

  static void store(Storage.Edits edits, Chunk rows, int fromEntry, int toEntry) {
    for (int entry = fromEntry; entry < toEntry; entry++) {
      store(edits, rows.key(entry), rows.row(entry));
    }
  }

  /** Stores a row, or its deletion, and keeps the samples in step. */
  public static void store(Storage.Edits edits, byte[] key, byte[] row) {
    boolean sampled = level(key) >= SAMPLED_LEVEL;
    if (Layer.isDeleted(row)) {
      edits.delete(Space.ROWS, key);
      if (sampled) {
        edits.delete(Space.SAMPLES, key);
      }
    } else {
      edits.put(Space.ROWS, key, row);
      if (sampled) {
        edits.put(Space.SAMPLES, key, new ByteWriter(10).varLong(wholeLength(row)).toBytes());
      }
    }
  }

  private static int wholeLength(byte[] stored) {
    if (References.isReference(stored)) {
      return UNKNOWN_LENGTH;
    }
    byte[] row = References.unmarked(stored);
    return LeanRow.isLean(row) ? LeanRow.decode(row).wholeLength() : row.length;
  }

  public static Layout of(View view, int indexId) {
    Layouts samples = samplesOf(view, indexId);
    if (samples.keys >= FEWEST_SAMPLES) {
      return samples.layout(indexId, samples.estimateBytes(view, indexId) << SAMPLED_LEVEL);
    }
    Layouts all = new Layouts();
    long referredBytes = 0;
    try (LayeredRows rows = new LayeredRows(view.layers());
        MergedCursor cursor = rows.entries(KeyRange.all(indexId), false)) {
      for (int weighedBytes = 0; cursor.next(); ) {
        boolean isReference = References.isReference(cursor.stored());
        if (isReference && all.unknownLengths % REFERENCES_PER_WEIGHING == 0) {
          weighedBytes = cursor.value().length;
        }
        referredBytes += isReference ? weighedBytes : 0;
        all.add(cursor.key(), isReference ? UNKNOWN_LENGTH : cursor.value().length);
      }
    }
    return all.layout(indexId, all.bytes + referredBytes);
  }

  private Layout layout(int indexId, long wholeBytes) {
    return new Layout(indexId, wholeBytes, splits(), unknownLengths > keys / 2);
  }

  private static Layouts samplesOf(View view, int indexId) {
    byte[] low = StorageKeys.startOf(indexId);
    byte[] high = StorageKeys.endOf(indexId);
    Layouts samples = new Layouts();
    try (Cursor cursor = view.stored().scan(Space.SAMPLES, low, high, false)) {
      while (cursor.next()) {
        samples.add(cursor.key(), new ByteReader(cursor.value()).varInt());
      }
    }
    return samples;
  }

  /** Takes the rows of unknown length to be like those of the primary index. */
  private long estimateBytes(View view, int indexId) {
    Table table = unknownLengths == 0 ? null : view.plans().catalog().tableOfIndex(indexId);
    if (table == null) {
      return bytes;
    }
    Layouts primary = samplesOf(view, table.primaryKey().id());
    return bytes + primary.rowBytes / Math.max(1, primary.keys) * unknownLengths;
  }

  /** Divides a range at every so many samples, each of which stands for some 256 rows. */
  public static List<KeyRange> cut(View view, KeyRange range, int samples) {
    return range.cutAt(cuts(view, range, samples, Integer.MAX_VALUE));
  }

  /** The first few keys at which {@link #cut} would divide it. */
  static List<byte[]> cuts(View view, KeyRange range, int samples, int most) {
    List<byte[]> cuts = new ArrayList<>();
    byte[] low = StorageKeys.of(range.indexId(), range.low());
    byte[] high = StorageKeys.of(range.indexId(), range.high());
    try (Cursor cursor = view.stored().scan(Space.SAMPLES, low, high, false)) {
      for (int seen = 1; cuts.size() < most && cursor.next(); seen++) {
        if (seen % samples == 0) {
          cuts.add(StorageKeys.indexKey(cursor.key()));
        }
      }
    }
    return cuts;
  }

  private static int level(byte[] key) {
    return Long.numberOfTrailingZeros(Keys.hash(key, 0, key.length));
  }

  private void add(byte[] key, int rowLength) {
    int start = StorageKeys.PREFIX;
    keys++;
    unknownLengths += rowLength == UNKNOWN_LENGTH ? 1 : 0;
    rowBytes += rowLength;
    bytes += key.length - start + rowLength + 2;
    int end = start + Keys.firstColumnLength(key, start, key.length - start);
    Candidate candidate = new Candidate(Arrays.copyOfRange(key, start, end), level(key));
    if (candidates.isEmpty()
        || !Arrays.equals(candidates.getLast().firstColumn, candidate.firstColumn)) {
      candidates.add(candidate);
    } else if (candidate.level > candidates.getLast().level) {
      candidates.set(candidates.size() - 1, candidate);
    }
  }

  private List<byte[]> splits() {
    int level = USUAL_LEVEL;
    while (level > 0 && at(level).size() < FEWEST_SPLITS) {
      level--;
    }
    while (at(level).size() > MOST_SPLITS) {
      level++;
    }
    return at(level);
  }

  private List<byte[]> at(int level) {
    return candidates.stream().filter(c -> c.level >= level).map(Candidate::firstColumn).toList();
  }
}
