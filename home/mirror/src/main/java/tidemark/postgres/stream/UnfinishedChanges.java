package tidemark.postgres.stream;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The changes of a transaction whose commit has not come yet. */
final class UnfinishedChanges {
  private static final class Share {
    int rows;
    long bytes;
    int rowsBeforeWindow;
    int busyWindows;
  }

  /** A smaller commit is stored in a few milliseconds, and may be listed for the sites. */
  private static final long PREVIEW_BYTES = 4 << 20;

  private static final int SHORT_ROW_BYTES = 500;

  final int xid;

  /** Those sent for it alone, if it is streamed: others must not see its schema changes yet. */
  final Map<Long, ColumnLayout> layouts = new HashMap<>();

  long mark;

  private final ArrayList<Change> changes = new ArrayList<>();
  private final Map<Long, Share> shares = new HashMap<>();
  private final Map<Integer, Integer> firstChangeOfSubtransaction = new HashMap<>();
  private final Set<Long> shed = new HashSet<>();
  private @Nullable Preview preview;
  private int offered;
  private int nextNumber;
  private long bytes;

  UnfinishedChanges(int xid) {
    this.xid = xid;
  }

  /** Gives how many rows of the table its commit would now have to store. */
  int add(int subxid, ColumnLayout layout, byte[] message, int offset) {
    if (shed.contains(layout.table())) {
      return 0;
    }
    if (subxid != xid) {
      firstChangeOfSubtransaction.putIfAbsent(subxid, nextNumber);
    }
    Change change = new Change(layout, message, offset, nextNumber++, subxid);
    changes.add(change);
    return count(change, 1) - (preview == null ? 0 : preview.readyChanges());
  }

  private int count(Change change, int sign) {
    Share share = shares.computeIfAbsent(change.layout().table(), _ -> new Share());
    share.bytes += sign * change.bytes();
    bytes += sign * change.bytes();
    share.rows += sign;
    return share.rows;
  }

  /** All that follows a subtransaction's first change is its own, or that of one inside it. */
  void rollBack(int subxid) {
    Integer first = firstChangeOfSubtransaction.remove(subxid);
    while (first != null && !changes.isEmpty() && changes.getLast().number() >= first) {
      count(changes.removeLast(), -1);
    }
    if (changes.size() < offered) {
      voidPreview();
    }
  }

  /** Ends a block that came ahead of the commit. The listener gets a preview once it is large. */
  void endBlock(Consumer<Preview> onPreview) {
    if (preview == null && bytes > PREVIEW_BYTES) {
      preview = new Preview(xid);
      onPreview.accept(preview);
    }
    if (preview != null && !preview.isVoid()) {
      preview.offer(changes.subList(offered, changes.size()));
      offered = changes.size();
    }
  }

  void voidPreview() {
    if (preview != null) {
      preview.makeVoid();
    }
  }

  /** Keeps none of the table's changes, earlier or later. */
  void shed(long table) {
    shed.add(table);
    voidPreview();
    changes.removeIf(change -> change.layout().table() == table);
    changes.trimToSize();
    Share share = shares.remove(table);
    bytes -= share == null ? 0 : share.bytes;
  }

  Set<Long> shed() {
    return shed;
  }

  /** Gives the tables that were busy throughout this window, with how many that makes in a row. */
  Map<Long, Integer> endWindow() {
    Map<Long, Integer> busy = new HashMap<>();
    shares.forEach(
        (table, share) -> {
          share.busyWindows =
              share.rows - share.rowsBeforeWindow >= Backlog.BUSY_ROWS ? share.busyWindows + 1 : 0;
          share.rowsBeforeWindow = share.rows;
          if (share.busyWindows > 1) {
            busy.put(table, share.busyWindows);
          }
        });
    return busy;
  }

  /** How many short rows would cost as much as its changes of a table. */
  int weight(long table) {
    Share share = shares.get(table);
    return share == null ? 0 : (int) Math.max(share.rows, share.bytes / SHORT_ROW_BYTES);
  }

  void forEachTable(ObjIntConsumer<Long> withRows) {
    shares.forEach((table, share) -> withRows.accept(table, share.rows));
  }

  int rows(long table) {
    Share share = shares.get(table);
    return share == null ? 0 : share.rows;
  }

  long largestTable() {
    return Collections.max(shares.entrySet(), Comparator.comparingLong(e -> e.getValue().bytes))
        .getKey();
  }

  long bytes() {
    return bytes;
  }

  StreamedCommit commit(long position, long endPosition, long micros) {
    return new StreamedCommit(
        new Anchor(position, xid, micros), endPosition, mark, changes, shed, bytes);
  }
}
