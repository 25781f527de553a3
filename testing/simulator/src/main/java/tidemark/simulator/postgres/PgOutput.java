package tidemark.simulator.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.simulator.postgres.Commit.Change;
import tidemark.simulator.postgres.Table.Row;

/** Writes commits as one connection's {@code pgoutput} would. */
final class PgOutput {
  private static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

  private final List<byte[]> messages = new ArrayList<>();
  private final Map<Long, List<Object>> described = new HashMap<>();

  /** Whether the commit is sent in a block, as a large one is. */
  private boolean isStreamed;

  /** Like PostgreSQL, it sends no abort for a subtransaction whose rows it has streamed. */
  List<byte[]> encode(Commit commit) {
    messages.clear();
    isStreamed = commit.changes.stream().anyMatch(Change::isRolledBack);
    if (isStreamed) {
      described.clear();
      messages.add(start('S', commit.xid).bool(true).toBytes());
    } else {
      messages.add(new ByteWriter().int8('B').raw(new byte[16]).bigEndian(commit.xid, 4).toBytes());
    }
    if (commit.mark != 0) {
      ByteWriter message = start('M', commit.xid).bool(true).int64(0);
      FramedMessage.put(message, StreamedCommit.HEARTBEAT).bigEndian(Long.BYTES, Integer.BYTES);
      messages.add(message.bigEndian(commit.mark, Long.BYTES).toBytes());
    }
    commit.changes.forEach(change -> add(change, commit.xid + (change.isRolledBack() ? 1 : 0)));
    if (isStreamed) {
      messages.add(new byte[] {'E'});
    }
    ByteWriter end = start(isStreamed ? 'c' : 'C', commit.xid).int8(0);
    end.bigEndian(commit.start, Long.BYTES).bigEndian(commit.end(), Long.BYTES);
    messages.add(end.bigEndian(commit.micros - POSTGRES_EPOCH_MICROS, Long.BYTES).toBytes());
    return messages;
  }

  private void add(Change change, long xid) {
    Table table = change.table();
    long oid = change.heap().oid();
    Row before = change.before();
    Row after = change.after();
    if (!List.of(table.version, table.columns)
        .equals(described.put(oid, List.of(table.version, table.columns)))) {
      describe(table, change.heap(), xid);
    }
    if (before == null && after == null) {
      messages.add(start('T', xid).bigEndian(1, 4).int8(0).bigEndian(oid, 4).toBytes());
      return;
    }
    ByteWriter out = start(before == null ? 'I' : after == null ? 'D' : 'U', xid).bigEndian(oid, 4);
    if (before != null && (after == null || after.get(Table.ID) != before.get(Table.ID))) {
      write(table, Map.of(Table.ID, before.get(Table.ID)), null, out.int8('K'));
    }
    if (after != null) {
      write(table, after.values(), before, out.int8('N'));
    }
    messages.add(out.toBytes());
  }

  /** Even values beyond the first two columns count as large, and are left out if unchanged. */
  private static void write(
      Table table, Map<Integer, Integer> values, @Nullable Row before, ByteWriter out) {
    out.bigEndian(table.columns.size(), Short.BYTES);
    for (Table.Column column : table.columns) {
      Integer value = values.get(column.number());
      if (value == null) {
        out.int8('n');
      } else if (before != null
          && column.number() > Table.VALUE
          && value % 2 == 0
          && !value.equals(column.missing())
          && value.equals(before.values().get(column.number()))) {
        out.int8('u');
      } else {
        column.write(value, out.int8('b'));
      }
    }
  }

  private void describe(Table table, Heap heap, long xid) {
    ByteWriter out = start('R', xid).bigEndian(heap.oid(), Integer.BYTES);
    FramedMessage.put(FramedMessage.put(out, "public"), table.nameOf(heap)).int8('d');
    out.bigEndian(table.columns.size(), Short.BYTES);
    for (Table.Column column : table.columns) {
      FramedMessage.put(out.bool(column.number() == Table.ID), column.name());
      out.bigEndian(column.type(), Integer.BYTES).bigEndian(-1, Integer.BYTES);
    }
    messages.add(out.toBytes());
  }

  private ByteWriter start(char kind, long xid) {
    ByteWriter out = new ByteWriter().int8(kind);
    return isStreamed ? out.bigEndian(xid, Integer.BYTES) : out;
  }
}
