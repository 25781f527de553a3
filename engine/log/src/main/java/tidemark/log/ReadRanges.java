package tidemark.log;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.Scanned;

/**
 * The ranges that a result was made from, in a few arrays. A search has hundreds, and few are ever
 * looked at again.
 */
public final class ReadRanges extends AbstractList<Scanned> {
  private static final byte[] NO_DRIVING_KEY = new byte[0];

  /** An entry's group takes its low bits, and its scan those above. Later scans count as one. */
  private static final int GROUP_BITS = 24;

  private static final int GROUP_MASK = (1 << GROUP_BITS) - 1;
  private static final int MAX_SCAN = 127;
  private static final int MARK_BYTES = 4;

  /** Each range's group and scan, or {@link RecentChanges#NO_GROUP}. */
  private volatile int[] entries;

  /**
   * For each scan, the lowest and highest {@link #mark} that a key in any of its ranges can have.
   * Then where each range starts in {@link #encoded}.
   */
  private final int[] directory;

  private volatile @Nullable Watch watch;

  private final byte[] encoded;

  ReadRanges(List<Scanned> scanned) {
    int scans = 0;
    for (Scanned one : scanned) {
      scans = Math.max(scans, scanOf(one) + 1);
    }
    directory = new int[2 * scans + scanned.size()];
    for (int scan = 0; scan < scans; scan++) {
      directory[2 * scan] = Integer.MAX_VALUE;
    }
    int[] own = new int[scanned.size()];

    ByteWriter out = new ByteWriter(32 * scanned.size());
    for (int i = 0; i < own.length; i++) {
      Scanned one = scanned.get(i);
      own[i] = entryOf(one);
      int lowest = 2 * scanOf(one);
      byte[] low = one.range().low();
      byte[] high = one.range().high();
      directory[lowest] = Math.min(directory[lowest], mark(low, 0, low.length));
      directory[lowest + 1] = Math.max(directory[lowest + 1], mark(high, 0, high.length));
      directory[2 * scans + i] = out.size();
      one.writeTo(out);
      byte[] drivingKey = one.drivingKey();
      out.bytes(drivingKey == null ? NO_DRIVING_KEY : drivingKey);
    }
    entries = own;
    encoded = out.toBytes();
  }

  /**
   * The first 31 bits of a key after its first column. Among the keys of a group, it is not lower
   * for a higher one.
   */
  static int mark(byte[] key, int offset, int length) {
    int from = Keys.firstColumnLength(key, offset, length);
    int mark = 0;
    for (int i = from; i < from + MARK_BYTES; i++) {
      mark = mark << Byte.SIZE | (i < length ? key[offset + i] & 0xFF : 0);
    }
    return mark >>> 1;
  }

  private static int scanOf(Scanned one) {
    return Math.min(one.scan(), MAX_SCAN);
  }

  private static int entryOf(Scanned one) {
    int group = RecentChanges.group(one.range());
    return group == RecentChanges.NO_GROUP
        ? group
        : scanOf(one) << GROUP_BITS | (group & GROUP_MASK);
  }

  @Override
  public int size() {
    return entries.length;
  }

  /** Whether any of a read's ranges overlaps another. It spares a search the decoding of most. */
  public static boolean anyOverlaps(List<Scanned> ranges, KeyRange other) {
    int group = RecentChanges.group(other);
    int[] groups =
        (group != RecentChanges.NO_GROUP && ranges instanceof ReadRanges packed)
            ? packed.entries
            : null;
    for (int i = 0; i < ranges.size(); i++) {
      boolean mayOverlap =
          groups == null || groups[i] < 0 || ((groups[i] ^ group) & GROUP_MASK) == 0;
      if (mayOverlap && ranges.get(i).range().overlaps(other)) {
        return true;
      }
    }
    return false;
  }

  int[] entries() {
    return entries;
  }

  /** False only if no key of its group with this mark is in the range. */
  boolean mayHold(int position, int mark) {
    int lowest = 2 * (entries[position] >>> GROUP_BITS);
    return directory[lowest] <= mark && mark <= directory[lowest + 1];
  }

  /** Tells apart most results that read the same groups. */
  int hashOfBounds() {
    return Arrays.hashCode(directory);
  }

  @Nullable Watch watch() {
    return watch;
  }

  void share(Watch same) {
    watch = same;
    entries = same.entries;
  }

  /** Reads what a check starts with, so that the waits for it overlap others. */
  int touch() {
    Watch shared = watch;
    return directory.length + encoded.length + (shared == null || shared.retired ? 0 : 1);
  }

  @Override
  public Scanned get(int position) {
    int offset = offset(position);
    ByteReader in = new ByteReader(encoded, offset, encoded.length - offset);
    Scanned one = Scanned.readFrom(in);
    byte[] drivingKey = in.bytes();
    return drivingKey.length == 0 ? one : new Scanned(one.scan(), one.range(), drivingKey);
  }

  /** Likewise for one range. */
  int touch(int position) {
    return encoded[offset(position)];
  }

  private int offset(int position) {
    return directory[directory.length - entries.length + position];
  }

  /** These and some more. Usually it has them all already. */
  ReadRanges with(List<Scanned> more) {
    Set<Scanned> missing = new LinkedHashSet<>(more);
    int[] wanted = new int[more.size()];
    Arrays.setAll(wanted, i -> entryOf(more.get(i)));
    Arrays.sort(wanted);
    long wantedBits = 0;
    for (int entry : wanted) {
      wantedBits |= 1L << entry;
    }
    for (int i = 0; i < entries.length && !missing.isEmpty(); i++) {
      if ((wantedBits & (1L << entries[i])) != 0 && Arrays.binarySearch(wanted, entries[i]) >= 0) {
        missing.remove(get(i));
      }
    }
    if (missing.isEmpty()) {
      return this;
    }
    List<Scanned> all = new ArrayList<>(this);
    all.addAll(missing);
    return new ReadRanges(all);
  }

  int weight() {
    return encoded.length + Integer.BYTES * (entries.length + directory.length);
  }
}
