package tidemark.log;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.log.RowChange.IndexKeys;
import tidemark.sql.Call;

/** The bytes of a log record, on disk and on the wire. */
final class RecordCodec {
  private static final int BULK = Frame.PARTITIONS;
  private static final int SCHEMA = BULK + 1;
  private static final int PATCH = SCHEMA + 1;
  private static final int TOUCH = PATCH + 1;
  private static final int CLOCK = TOUCH + 1;
  private static final int SCHEMA_PATCH = CLOCK + 1;
  private static final int BULK_EDITS = SCHEMA_PATCH + 1;
  private static final int PASSING = BULK_EDITS + 1;

  /** Comes before a change's kind, with the distance from its commitTs to a later firstTs. */
  private static final int FIRST_TS = PASSING + 1;

  private RecordCodec() {}

  static byte[] encode(List<? extends LogRecord> records) {
    ByteWriter out = new ByteWriter(64 * records.size());
    for (LogRecord record : records) {
      write(record, out);
    }
    return out.toBytes();
  }

  static void write(LogRecord record, ByteWriter out) {
    out.int64(record.commitTs());
    switch (record) {
      case RowChange change -> {
        writeDistance(change.firstTs() - change.commitTs(), out);
        RowPatch patch = change.patch();
        if (patch != null) {
          patch.writeTo(out.int8(PATCH));
        }
        // Adding one makes "all columns" a single byte.
        out.int8(change.partition()).varLong(change.changedColumns() + 1);
        out.list(change.keys(), RecordCodec::writeKeys);
        writeOptional(change.oldRow(), out);
        writeOptional(change.newRow(), out);
      }
      case BulkChange bulk -> {
        writeDistance(bulk.firstTs() - bulk.commitTs(), out);
        out.int8(bulk.edits() == null ? BULK : BULK_EDITS);
        out.varLong(bulk.changedColumns()).list(bulk.ranges(), KeyRange::writeTo);
        out.list(bulk.reorderedIndexes(), (id, to) -> to.varLong(id));
        out.bool(bulk.statement() != null);
        if (bulk.statement() != null) {
          bulk.statement().writeUnsigned(out);
        }
        if (bulk.edits() != null) {
          out.bytes(bulk.edits());
        }
      }
      case SchemaChange schema -> {
        out.int8(schema.isPatch() ? SCHEMA_PATCH : SCHEMA).bytes(schema.catalog());
        if (schema.isPatch()) {
          out.list(schema.emptyIndexes(), (id, to) -> to.varLong(id));
        }
      }
      case Touch touch -> out.int8(TOUCH).varLong(touch.table());
      case Passing passing ->
          out.int8(PASSING)
              .varLong(passing.table())
              .varLong(passing.changedColumns() + 1)
              .list(passing.slots(), (slot, to) -> to.varLong(slot));
      case Clock clock -> out.int8(CLOCK).int64(clock.micros());
    }
  }

  private static void writeDistance(long distance, ByteWriter out) {
    if (distance > 0) {
      out.int8(FIRST_TS).varLong(distance);
    }
  }

  static LogRecord read(ByteReader in) {
    long commitTs = in.int64();
    int kind = in.int8();
    return kind == FIRST_TS
        ? read(commitTs, commitTs + in.varLong(), in.int8(), in)
        : read(commitTs, commitTs, kind, in);
  }

  private static LogRecord read(long commitTs, long firstTs, int kind, ByteReader in) {
    if (kind < Frame.PARTITIONS) {
      return readChange(commitTs, firstTs, kind, null, in);
    }
    return switch (kind) {
      case PATCH -> {
        RowPatch patch = RowPatch.readFrom(in);
        yield readChange(commitTs, firstTs, in.int8() % Frame.PARTITIONS, patch, in);
      }
      case BULK, BULK_EDITS ->
          new BulkChange(
              commitTs,
              firstTs,
              in.varLong(),
              in.list(KeyRange::readFrom),
              in.list(ByteReader::varInt),
              in.bool() ? Call.readUnsigned(in) : null,
              kind == BULK ? null : in.bytes());
      case SCHEMA -> new SchemaChange(commitTs, in.bytes());
      case SCHEMA_PATCH ->
          new SchemaChange(commitTs, in.bytes(), true, in.list(ByteReader::varInt));
      case TOUCH -> new Touch(commitTs, in.varInt());
      case PASSING ->
          new Passing(commitTs, in.varInt(), in.varLong() - 1, in.list(ByteReader::varInt));
      case CLOCK -> new Clock(commitTs, in.int64());
      default -> throw ByteReader.malformed();
    };
  }

  /** Passes over a record, and makes no garbage of a row change. */
  static void skip(ByteReader in) {
    long commitTs = in.int64();
    int kind = in.int8();
    if (kind == FIRST_TS) {
      in.varLong();
      kind = in.int8();
    }
    if (kind >= Frame.PARTITIONS) {
      read(commitTs, commitTs, kind, in);
      return;
    }
    in.varLong();
    for (int keys = in.varInt(); keys > 0; keys--) {
      skipOptionals(1 + (in.varInt() & 1), in);
    }
    skipOptionals(2, in);
  }

  private static void skipOptionals(int count, ByteReader in) {
    for (int i = 0; i < count; i++) {
      in.skip(Math.max(0, in.varInt() - 1));
    }
  }

  private static RowChange readChange(
      long commitTs, long firstTs, int partition, @Nullable RowPatch patch, ByteReader in) {
    long columns = in.varLong() - 1;
    List<IndexKeys> keys = in.list(RecordCodec::readKeys);
    return new RowChange(
        commitTs, firstTs, partition, columns, keys, readOptional(in), readOptional(in), patch);
  }

  private static void writeKeys(IndexKeys keys, ByteWriter out) {
    boolean moved = !Arrays.equals(keys.oldKey(), keys.newKey());
    out.varLong((long) keys.indexId() << 1 | (moved ? 1 : 0));
    writeOptional(keys.oldKey(), out);
    if (moved) {
      writeOptional(keys.newKey(), out);
    }
  }

  private static IndexKeys readKeys(ByteReader in) {
    int header = in.varInt();
    byte[] oldKey = readOptional(in);
    return new IndexKeys(header >>> 1, oldKey, (header & 1) == 0 ? oldKey : readOptional(in));
  }

  private static void writeOptional(byte @Nullable [] bytes, ByteWriter out) {
    if (bytes == null) {
      out.varLong(0);
    } else {
      out.varLong(bytes.length + 1L).raw(bytes);
    }
  }

  private static byte @Nullable [] readOptional(ByteReader in) {
    int length = in.varInt();
    return length == 0 ? null : in.raw(length - 1);
  }
}
