package tidemark.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.sql.Scanned;

/**
 * The ranges that a result was made from, in two arrays. A search has hundreds, and few are ever
 * looked at again.
 */
final class ReadRanges {
  private static final byte[] NO_DRIVING_KEY = new byte[0];

  /** Each range's group, and after all those, where each starts in {@link #encoded}. */
  private final int[] directory;

  private final byte[] encoded;

  ReadRanges(List<Scanned> scanned) {
    int count = scanned.size();
    directory = new int[2 * count];
    ByteWriter out = new ByteWriter(32 * count);
    for (int i = 0; i < count; i++) {
      Scanned one = scanned.get(i);
      directory[i] = RecentChanges.group(one.range());
      directory[count + i] = out.size();
      one.writeTo(out);
      byte[] drivingKey = one.drivingKey();
      out.bytes(drivingKey == null ? NO_DRIVING_KEY : drivingKey);
    }
    encoded = out.toBytes();
  }

  int size() {
    return directory.length / 2;
  }

  int group(int position) {
    return directory[position];
  }

  Scanned get(int position) {
    int offset = directory[size() + position];
    ByteReader in = new ByteReader(encoded, offset, encoded.length - offset);
    Scanned one = Scanned.readFrom(in);
    byte[] drivingKey = in.bytes();
    return drivingKey.length == 0 ? one : new Scanned(one.scan(), one.range(), drivingKey);
  }

  /** Reads the start of a range, so that the wait for it overlaps others. */
  int touch(int position) {
    return encoded[directory[size() + position]];
  }

  List<Scanned> toList() {
    List<Scanned> scanned = new ArrayList<>();
    for (int i = 0; i < size(); i++) {
      scanned.add(get(i));
    }
    return scanned;
  }

  /** These and some more. Usually it has them all already. */
  ReadRanges with(List<Scanned> more) {
    List<Scanned> all = null;
    for (Scanned one : more) {
      if (!contains(one)) {
        all = all == null ? toList() : all;
        all.add(one);
      }
    }
    return all == null ? this : new ReadRanges(all);
  }

  private boolean contains(Scanned wanted) {
    int group = RecentChanges.group(wanted.range());
    for (int i = 0; i < size(); i++) {
      if (directory[i] == group) {
        Scanned one = get(i);
        if (one.scan() == wanted.scan()
            && one.range().equals(wanted.range())
            && Arrays.equals(one.drivingKey(), wanted.drivingKey())) {
          return true;
        }
      }
    }
    return false;
  }

  int weight() {
    return encoded.length + Integer.BYTES * directory.length;
  }
}
