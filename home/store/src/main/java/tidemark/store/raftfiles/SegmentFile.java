package tidemark.store.raftfiles;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * The bytes of one file of the Raft log, read up to the first entry that is not whole.
 *
 * <p>After a header, each entry is a varint length, a protobuf message that starts with its term
 * and index, and a CRC-32C of both. Ratis fills the file with zeros ahead of its entries.
 */
final class SegmentFile {
  /** The least that a disk writes or loses at once. */
  private static final int SECTOR_BYTES = 512;

  private static final int MAX_LENGTH_BYTES = 5;
  private static final int TERM_TAG = 1 << 3;
  private static final int INDEX_TAG = 2 << 3;

  /** What the start of an entry says of it. */
  private record Claim(long term, long index, long end) {}

  private final byte[] bytes;
  private final int zerosFrom;
  private int wholeBytes;
  private long nextIndex;
  private long lastTerm;

  SegmentFile(Path file, long firstIndex) throws IOException {
    bytes = Files.readAllBytes(file);
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    zerosFrom = end;
    nextIndex = firstIndex;
    int header = SegmentedRaftLogFormat.getHeaderLength();
    if (bytes.length >= header && SegmentedRaftLogFormat.matchHeader(bytes, 0, header) == header) {
      wholeBytes = header;
      for (Claim next = claimAt(header);
          next.index == nextIndex && isWhole(wholeBytes, next);
          next = claimAt(wholeBytes)) {
        wholeBytes = (int) next.end;
        lastTerm = next.term;
        nextIndex++;
      }
    }
  }

  /** Where the whole entries end. */
  int wholeBytes() {
    return wholeBytes;
  }

  /** The index of the first entry that is broken or absent. */
  long nextIndex() {
    return nextIndex;
  }

  /** That of the last whole entry, or 0. */
  long lastTerm() {
    return lastTerm;
  }

  /** How much follows the whole entries, apart from zeros at the end. */
  int brokenBytes() {
    return Math.max(0, zerosFrom - wholeBytes);
  }

  /**
   * Whether an unfinished write explains the first broken entry: it stops short, or a sector's
   * share of it still has the zeros that were there before.
   */
  boolean looksTorn() {
    // The header is synced before any entry is written.
    long end = wholeBytes == 0 ? SegmentedRaftLogFormat.getHeaderLength() : claimAt(wholeBytes).end;
    if (end > zerosFrom) {
      return true;
    }
    for (int from = wholeBytes, to; from < end && wholeBytes > 0; from = to) {
      to = Math.min(bytes.length, (from / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (Arrays.equals(bytes, from, to, new byte[to - from], 0, to - from)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a whole entry with this index, or a later one, lies beyond the first broken one. */
  boolean goesOnTo(long index) {
    for (int at = wholeBytes; at < zerosFrom; at++) {
      if (startsMessage(at)) {
        Claim claim = claimAt(at);
        // The upper bound spares most bytes that only look like an entry their checksum.
        if (claim.index >= index && claim.index - index < bytes.length && isWhole(at, claim)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean startsMessage(int at) {
    int last = at;
    while (last < bytes.length && last - at < MAX_LENGTH_BYTES && bytes[last] < 0) {
      last++;
    }
    return last + 1 < bytes.length && bytes[last + 1] == TERM_TAG;
  }

  private Claim claimAt(int at) {
    CodedInputStream in = CodedInputStream.newInstance(bytes, at, bytes.length - at);
    long end = (long) at + MAX_LENGTH_BYTES;
    try {
      long length = Integer.toUnsignedLong(in.readRawVarint32());
      end = at + in.getTotalBytesRead() + length + Integer.BYTES;
      long term = in.readTag() == TERM_TAG ? in.readUInt64() : 0;
      if (term <= 0) {
        return new Claim(0, -1, end);
      }
      // Protobuf leaves out an index of 0.
      return new Claim(term, in.readTag() == INDEX_TAG ? in.readUInt64() : 0, end);
    } catch (IOException malformed) {
      return new Claim(0, -1, end);
    }
  }

  private boolean isWhole(int at, Claim claim) {
    if (claim.end > bytes.length) {
      return false;
    }
    int checksumAt = (int) claim.end - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, at, checksumAt - at);
    return (int) checksum.getValue() == ByteBuffer.wrap(bytes).getInt(checksumAt);
  }
}
