package tidemark.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;

/**
 * Every record of the log after {@code afterTs} and up to {@code closedTs}, in commit order. It
 * closes that timestamp for all partitions. A reader has missed nothing as long as each frame's
 * {@code afterTs} is at or below the last one's {@code closedTs}.
 *
 * @param withheld the partitions, a bit each, whose row changes are here as summaries only
 * @param encoded the records, one after another, so that frames join by concatenation
 */
public record Frame(long afterTs, long closedTs, long withheld, byte[] encoded) {
  public static final int PARTITIONS = Keys.PARTITIONS;

  public static Frame of(long afterTs, long closedTs, List<? extends LogRecord> records) {
    return new Frame(afterTs, closedTs, 0, RecordCodec.encode(records));
  }

  /** Adds a record to those that are to be {@link #encoded}. */
  public static void append(ByteWriter encoded, LogRecord record) {
    RecordCodec.write(record, encoded);
  }

  /** One frame for several, each of which starts where the one before ends. */
  public static Frame join(List<Frame> frames) {
    ByteWriter out = new ByteWriter();
    long withheld = 0;
    long position = frames.getFirst().afterTs;
    for (Frame frame : frames) {
      if (frame.afterTs != position) {
        throw new IllegalArgumentException("the log has a gap after " + position);
      }
      position = frame.closedTs;
      withheld |= frame.withheld;
      out.raw(frame.encoded);
    }
    return new Frame(frames.getFirst().afterTs, position, withheld, out.toBytes());
  }

  public List<LogRecord> records() {
    List<LogRecord> records = new ArrayList<>();
    for (ByteReader in = new ByteReader(encoded); in.remaining() > 0; ) {
      records.add(RecordCodec.read(in));
    }
    return records;
  }

  /** The same stretch of the log, told by other records. */
  public Frame with(List<? extends LogRecord> records) {
    return new Frame(afterTs, closedTs, withheld, RecordCodec.encode(records));
  }

  /** The part after a timestamp, which must be below {@code closedTs}. */
  public Frame after(long ts) {
    if (ts <= afterTs) {
      return this;
    }
    List<LogRecord> later = records().stream().filter(record -> record.commitTs() > ts).toList();
    return new Frame(ts, closedTs, withheld, RecordCodec.encode(later));
  }

  /** Without the records after a timestamp. It still closes all up to the first of those. */
  public Frame through(long ts) {
    for (ByteReader in = new ByteReader(encoded); in.remaining() > 0; RecordCodec.skip(in)) {
      long commitTs = new ByteReader(encoded, in.position(), Long.BYTES).int64();
      if (commitTs > ts) {
        return new Frame(afterTs, commitTs - 1, withheld, Arrays.copyOf(encoded, in.position()));
      }
    }
    return this;
  }

  public int longestRecordBytes() {
    int longest = 0;
    for (ByteReader in = new ByteReader(encoded); in.remaining() > 0; ) {
      int start = in.position();
      RecordCodec.skip(in);
      longest = Math.max(longest, in.position() - start);
    }
    return longest;
  }

  /** This frame with the row changes of some partitions cut down to their summaries. */
  public Frame withholding(long partitions) {
    if (partitions == 0) {
      return this;
    }
    List<LogRecord> records = records();
    records.replaceAll(
        record ->
            record instanceof RowChange change && (partitions >>> change.partition() & 1) != 0
                ? change.summary()
                : record);
    return new Frame(afterTs, closedTs, withheld | partitions, RecordCodec.encode(records));
  }

  /** A repair: the row changes of some partitions alone. All the others count as withheld. */
  public Frame only(long partitions) {
    long present = partitions & ~withheld;
    List<LogRecord> records = records();
    records.removeIf(
        record -> !(record instanceof RowChange row && (present >>> row.partition() & 1) != 0));
    return new Frame(afterTs, closedTs, ~present, RecordCodec.encode(records));
  }

  public void writeTo(ByteWriter out) {
    out.varLong(afterTs).varLong(closedTs - afterTs).varLong(withheld).bytes(encoded);
  }

  public static Frame readFrom(ByteReader in) {
    long afterTs = in.varLong();
    return new Frame(afterTs, afterTs + in.varLong(), in.varLong(), in.bytes());
  }
}
